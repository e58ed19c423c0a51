# A new Ref holds back its call, not its thread

## The problem

Content must be durable before its digest leaves the process. Encoding a call's arguments therefore waited for the sync, about 8 ms across machines, and a `map` that passed a new `Ref` to each call sent 522 calls in 14 s on 800 cores.
The first cure [counted such items as slow](the-night-on-800-cores.md), so that the map went over to running them side by side. That costs a quarter of a second for each map and a thread for each item, and did nothing for a `Cluster` client.

## What changed

`Signature.passEarly` returns at once, with the content's future. A client's call, and the call that ends an item of a `map` on a worker, are handed on when that completes, and fail if it does.

- A second call that passes the same `Ref` meanwhile is held back too. It used to block its thread.
- Content of up to 4 MB is stored in the background. Before, only that under 32 KB was.
- A thread waits once one function's calls have 32 MB on the way, which bounds the memory.
- A plain call still waits, since it has to wait for its answer anyway. So does an encoding that is itself stored, such as a `Ref` of `Ref`s, because a stored manifest vouches for all that it names.

Holding the call at the hub would save one round trip more. It was not tried, since the hub would need to know which content each call names.

## Figures

On 128 cores of separate machines, as the first program on a new cluster, `Unseen`'s `refs` with 5,000 `Ref`s took 14.2 s for a bound of 10 s, which is **70%**. Its rerun after a 1% change took 0.39 s, or 2.8% of that. This is one run, and the old code was not run there.

On one machine at a load of 75, where a sync is quick, two runs of each were mostly noise:

| Seconds, with the first calls of a new client | Before | After |
| --- | --- | --- |
| 100 `Ref`s of 2 KB in `main` | 0.58, 0.79 | 0.34, 0.38 |
| 3,000 of them | 3.2, 3.9 | 2.2, 2.7 |
| 300 of 100 KB | 2.2, 3.0 | 3.0, 4.4 |
| 3,000 of 2 KB in a function | 1.0, 2.0 | 0.7, 2.1 |
