# What a plain call costs `main`

## The problem

A swap model's `main` makes 200,000 calls in two loops. Each passes a list of 50 trades, a market and a scenario, in about 3 KB. With all of them saved, a run took 10 to 18 s.
A program of [rounds](where-a-pass-ends.md) is bound by the same thread: 32 cores end 40,000 calls of 0.8 ms a second, and `main` must find each, and later take its result.

All figures here are from six cores of a machine whose load was 130 to 230 on 32 cores. Runs of one build differed by a third or more, so the profiles say more than the seconds. Nothing was run on 32 cores.

## Where the time went

At 6d27e7b0 the saved run took 74 µs a call on the thread of `main`. The client's compilers took more CPU than that thread, and the coordinators wrote 600 MB each to the control log.

| Cause | Share of that thread | Change |
| --- | --- | --- |
| The buffer for the arguments grew twice, and was then copied. | 14% in copies | It starts at the function's usual length. |
| Properties were looked up by name, since [snapshots](the-clients-consumer.md) began only after 500,000 looks. | 8% | On the patched JDK, which prints no warning, they begin after 1,024. |
| The shape of each `TreeMap` was written to a new array, only to be compared. | 6% | It is compared in place. |
| SHA-256 of the arguments, twice, to find a call among the early and the recent ones | 6% | A checksum finds it, and the bytes are compared. No key depends on this. |
| Knotwork's own look at `user.timezone` walked the stack, to see whether the program was looking. That happened four times a call, in any program that had not yet used the default zone. | 28% in `Calibration`, after the changes above | It looks with a string of its own, which the check knows by its identity. |

The first four together took the thread from 14 s of CPU to 10 s, with the passages below. They were not timed apart. Copies and tree shapes are still paid for, so less was gained than their shares.

## Short passages

A [passage](passing-large-values.md) is a repeated part that calls name in place of sending it. It had to be 4 KB long, so none of the model's parts was one.

| Option | Verdict |
| --- | --- |
| Only lower the limit | By arithmetic, a list is used for 500 calls in about 10 ms, so it would be stored once it is no longer needed. A part that is passed once would be stored too, since a plain loop encodes each call twice. |
| Leave out what neighbours in a job have in common | It needs no waiting, but it is a new form in the control log, which earlier builds could not read. |
| Always hold a call until its parts are stored | Each round of a small iterative program would wait for one more write and one more read. |
| **Hold it only behind a backlog** | Chosen |

A part of 256 bytes or more is stored once sent calls have repeated 16 KB of it, and only while their stream has 512 KB unanswered. The calls that repeat it wait for that write, for 200 ms at most.
A call names only what is durable as it leaves, so a write that fails or is late costs only bytes. Workers restore passages of any length already, and make no short ones themselves.

[Forgetting](forgetting-a-night.md) takes any short record with a certain first byte for a result. Such bytes therefore never become a passage.

## Figures

The builds took turns as clients of one cluster of 6d27e7b0. Every output was the same.

| Program | Before | After |
| --- | --- | --- |
| The 200,000 saved calls, on a cluster that had just started | 26.9 s | 20.8 s |
| The same again | 20.2 s | 16.0 s |
| The coordinators' CPU in that run | 18 s | 6 s |
| `Calibration` with 60 rounds of 6,000 saved calls | 13.8 s | 8.6 s |

The first row favours the second build, which found the cluster warmer. Each figure is one run.

## What is left

- **Each call is encoded twice,** when it is found and when it is reached, which is a third of the thread. The second could be only a comparison with the first's snapshots. That was not built.
- Each pass goes again over the half of the window that the last one found, and those entries have left the processor's cache. Finding them is about an eighth.
- The cache of recent answers takes 5% here and 14% in `Calibration`. The workers' cheaper cache can lose a hot key, which in `main` costs a round trip each time, so we kept this one.
- The client's compilers use 19 s of CPU, on no one method. Keeping 15 methods and Netty from being inlined, with huge pages, took the client from 39 s of CPU to 36, and the run from 16.1 s to 16.4. We left that out.
- We expect a round to lose time at its end too. Hubs are dealt [stretches](dealing-stretches.md), so most results wait behind the first stretch, and `main` takes them while the slots are idle. That was not measured.

## A rerun with 1% of the trades changed

**The goal of a tenth of a parallel stream's time is missed.** These are single runs with 20,000 trades and 500 scenarios, in the shape with a call for each trade. The rerun's output was the stream's.

| Run | Time | Of the stream's |
| --- | --- | --- |
| The stream | 28.3 s | |
| All saved | 7.8 s | 27% |
| About 200 trades changed | 9.5 s | 34% |

So the new pricing is the small part, and nothing above helps with the rest. In a profile of such a rerun at 6d27e7b0:

- `main` spent 7% of its time in the library's initializers, and 13% in decoding 1,500 curves that it only puts into `Ref`s. It waited for 72%, first for the curves and then for the trades.
- The workers' slots used 12 s of CPU, and their compilers 6 s, for what is about 1 s of pricing when compiled. The model has a `@Cache`, so each run has [its own copy](copies-for-runs.md) of the program and [its libraries](lasting-libraries.md), which is loaded and compiled anew. A worker's first trade took 1.4 s.

A tenth would need copies that outlast a run, and a `Ref` that is made from saved results without decoding them. Neither was tried. On more cores the stream is quicker and these steps are not.
In the other two shapes a changed trade changes its list, so about 40% of the top-level calls run again. Those were not timed.
