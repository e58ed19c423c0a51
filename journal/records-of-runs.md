# Why did this number change? Records of runs

*This entry describes [work whose code is not in this history](work-that-was-set-aside.md).*

## The problem

An analyst who wanted to look at one VaR figure had to write its arguments as 1.2 MB of JSON. That call then missed the saved result,
because a JSON list is not a `List.of`, and computed it again. Nothing compared two runs. The cluster keeps a result under a hash, and
the control log drops a job when it finishes, so nobody knew afterwards which calls a run had made.

## Looking up without computing

| Option | Verdict |
| --- | --- |
| The client works out the key, and watches it at the shard. | Not built. It needs no worker and no sync, but it would repeat the logic of stamps, assumptions and a first answer's several keys. `call` also runs on the plain JDK, where identities differ. |
| A mark on each task | Not built. Requests for one key share a call, so the failure of a look could reach a real caller. |
| An entry in the caller's environment | Built. A worker that is granted such a call fails it in place of running its body. |

The third is three lines on the worker. A failure is already shared only among callers with one environment, for the sake of
`--call-limit`, so any other waiter asks again. Its price is that a look is a top-level call: it needs a worker, waits if the cluster is
busy, and shows in `runs`.

## Who writes the record

The control leader sees every top-level call, so it could write one that survives any client. That was not built. The leader also sees
calls that began early and were never reached, repeats after a turn, and drafts, and it does not know the program's order. It would
also gain work for each call.

So the client records a call when the program takes its answer (`client/CallRecorder`). It stores parts as ordinary content, whose
manifests name the code and whatever the arguments and results name. The control log names each part, and so does every census, as for
a submitted run's files. A forgetting first drops the parts that are older than its time. The price is that a killed client loses its last
part, which is a quarter of the run's age, from 5 seconds to 10 minutes. `inspect` then says that the record is cut.

- A single call keeps its outcome if that is at most 4 KB, a failure, or has assumptions.
- A span keeps no outcomes, which for 80 million calls would be 720 MB. Neighbouring ranges are joined, and a test holds a record of 80
  million calls to under 100 KB. A lambda has no saved result, so it runs again when it is shown, ahead of its turn and with its calls only looked up.
- A record stops at 64 MB. So a night that maps a list, in place of a range, is cut.

**A design that would have lost data.** Holding the names in an unstored part keeps their content through one more forgetting, and it
was tempting not to hold them, since a record with a dead name only costs an error. But a sweep can stop between two shards, leaving a
manifest whose chunks are gone. A record that named it would have the next forgetting keep it, and a later writer would be told that the
content is there. So the client holds every name until its part is in the control log.

## Going down

Children are still worked out again by running the body (see [analyst-tools.md](analyst-tools.md)). The program is now fetched by its key and
loaded as a worker loads it, so it sees the run's zone and locale. Branching stays off so that children keep their
numbers, but looking ahead is on, so the looks travel together.

`diff` pairs calls by equal arguments, then by a part of the arguments that only two calls share, such as a trade's id, and then by order.
Order alone would mispair everything after an added trade. Values are compared as JSON, since the two runs' classes are in different loaders.
It follows the first child whose result differs, which need not be the one that moved the figure most. It stops at a call that was given
the same and passes on something else.

**A false child.** The first version listed `leaf(6)` under a call that had made `leaf(5)`. The body had asked whether a file exists, and the file had gone
since. The record now keeps a call's assumptions, and the body is told the same. For an absolute name it is refused as on a worker, and the
list says so. It also says so whenever a body returns something other than it did in the run.

## Figures

The cost was measured on 32 cores, with three coordinators and two workers of 8 slots, in six alternating runs. The host was short of
cores in the first three, and two of those ran out of time before `stress` ended.

| Order | Build | Wait for cores | A `map` of 500,000 calls in `main` | A run of a few calls, median of 7 | From its `main`'s end to its exit | `stress --cost 10`, calls/s |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Before | 238 s | 5.67 s | 1,580 ms | 236 ms | 329,000 |
| 2 | After | 523 s | 7.24 s | 2,713 ms | 391 ms | none |
| 3 | Before | 451 s | 6.47 s | 2,700 ms | 386 ms | none |
| 4 | After | 13 s | 3.21 s | 1,220 ms | 215 ms | 476,000 |
| 5 | Before | 24 s | 3.47 s | 1,194 ms | 204 ms | 476,000 |
| 6 | After | 14 s | 3.69 s | 1,197 ms | 205 ms | 516,000 |

No cost shows beyond the noise, but only one run of the old build was quiet.

The VaR model on Strata had 40 trades in 10 books and 2,000 scenarios. These are single runs from the archive, on three busy cores that the cluster shared.

| Command | Time |
| --- | --- |
| `inspect RUN --limit 2` | 3.2 s |
| `inspect RUN --child 1,1500,2` | 7.5 s |
| `diff`, through `risk`, `bookPv` and `pv` to `calibrate`, naming the planted `par[5]` | 7.9 s |
| `diff` on a small model, to child 4,900 of a `map` of 5,000 | 7.6 s |

The first planted quote was in one historical scenario, and `diff` found nothing. That was right: the two reports were the same byte for byte.
