# How the client batches and paces calls

A job costs a Raft entry, about 2 ms of CPU over five replicas, whatever it holds. A lone call must not wait for
company, and a million must not cost a million entries. All figures are from five coordinators and two workers of four
slots, on a 32-core machine whose load average was 50 to 90, so they are rough.

## Batching

The client has no timer. A call leaves at once while fewer than two jobs await a reply, and otherwise joins whatever
arrives meanwhile. A stream that has filled its window waits until an eighth has been answered, so it refills in one or
two large jobs. A linger timer was not tried, since it would add its delay to every lone call.

| Calls that do nothing | Calls a second | Client CPU a call |
| --- | --- | --- |
| One thread, one at a time | 65 to 117 | 1.4 to 2 ms |
| 200 threads, each one at a time | 7,900 | 173 us |
| `Cluster.map`, 1 million, first on a new cluster and second | 77,000 and 196,000 | 4.9 and 3.3 us |
| `Knotwork.map` under `run`, 1 million | 252,000 to 333,000 | 2.6 to 6.8 us |
| `Cluster.map`, 10 million (100,000 distinct), 128 MB heap | 475,000 | not measured |

## Pacing

The first window was fixed: 8,192 calls until an answer came, and then 65,536. The guess was that any cluster would take
that many. The very first `stress` on an idle cluster was refused at 4,161 unfinished calls, because admission allows a
run five seconds of work at its own recent rate. It recovered by retrying, but under `--no-wait` it would have failed
with nobody else there.

The client could have copied the admission formula, but it does not know the slots, and two copies would drift apart.
So the control leader sends its limit with each job that it takes in, and the client keeps half of that unanswered.
The margin is for a rate that falls between two jobs. With this, `run --no-wait` got through 2.4 million calls and
`stress --no-wait` through 3.3 million without a refusal. One window serves the whole run, because the limit is the
run's.

## A job in doubt

If a link closes before the reply, the job may have been accepted, finished and forgotten. A new leader could then
refuse the repeat, and `BusyException` would claim that a call which ran was not accepted. So a repeat is marked as
accepted, which exempts it from admission, and a refusal of such a job only causes another repeat. The first version
ignored those refusals. That would have hung, because a leader with no memory left refuses even a marked job.

## No majority

A call that is not accepted fails after 12 s of silence. Applied to a stream, that rule would end a night's run at any
long election, since some job is always in flight. So a stream counts as accepted once one of its calls is. With three of
five coordinators killed and restarted, `stress` stalled for 22 s and ended with the right digest and no extra
execution, while a single `call` made during the outage failed after 12.1 s.
