# Refusing overload early

This follows [when to say busy](busy-limits.md).

## The problem

Twenty clients submitted calls of 100 ms to 80 slots as fast as they could. The cluster aims at 10 s of work, and had accepted 113,000 calls after 40 s, which is over two minutes of it.

Each dealt call raised the cluster's limit by six, because a call that a worker has taken was held not to be waiting. But each run has a window of its own on each worker, so with twenty runs most dealt calls do wait.

## The options

| Option | Verdict |
| --- | --- |
| Give no credit for dealt calls | Thousands of parents that wait for one long call would be refused by an idle cluster. |
| Lower a run's own limit when the slots are busy | A client that paces itself hears of a fall too late, and with `--no-wait` it would fail with nobody else there. |
| Limit only the calls that are not dealt | The windows alone hold more than the aim. |
| **While the slots are over 80% busy, credit the cluster with one run's dealt calls** | Chosen. Its limit is then never below any run's, and nothing changes while slots are idle. |

A busy cluster's limit also takes the larger of the 32 calls for each slot and the seconds of work, where it took their sum.

## Results

Five workers of 16 slots, which finish about 850 calls a second, on three cores.

| Build | Most unfinished calls | In seconds of work | Longest wait by 40 to 46 s |
| --- | --- | --- | --- |
| Before | 113,223, and still rising | 133 | 37 s |
| Now | 10,273 | 12 | 33 s |

Each row is one run.

A run with less than its part of the limit still gets in, as before.

## What is left

The longest wait is still far over the aim. We infer that the first clients fill their own limits, of 32 calls for each slot, before the others have connected, and then get a twentieth of the slots.

## The slots wanted

The workers' estimate multiplies the widths of maps, so it counts requests. For the stress model it read 150 to 5,000 times the executions that were left.
Once a run with more than 1.25 requests for each execution has finished a top-level call, the rest now count for as many executions each as those took. The calls that the workers have in hand always count, in case the rest are far larger.

| Share of the top-level calls finished | The figure over the executions left, before | Now |
| --- | --- | --- |
| None | 150 | 120 |
| 3 to 5% | 220 | 2.4 to 3.5 |
| 12 to 93% | 330 to 4,900 | 0.6 to 1.7 |

These are from two runs of each build, of 108,000 and 188,000 calls. The rule first began at two requests for each execution, and then missed a run's first tenth, in which few calls are duplicates yet.

Before a top-level call has finished, and so throughout a run that has only one, the figure is as high as it was.
