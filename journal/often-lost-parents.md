# A parent that is often lost keeps its speed

This follows [bad programs](bad-programs.md) and [child processes](child-processes.md).

## The problem

A model of plain `for` loops had 12,000 leaves of 250 ms, on 10 workers of 16 slots. Its top call's worker was killed four times, and replaced each time.
The run then fell to 4 calls a second for good, which is one slot's worth. With `Knotwork.map` in place of the loops it did not slow at all.

That last fact gave the cause. Four losses send a call to a child process, and a child passed on a `map`'s items but never looked ahead. A waiting thread
looks ahead only when its scheduler wakes it, and the child's stand-in for the scheduler woke nobody.

## The options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Count only the losses in which the call was on a slot | A worker that is killed or frozen leaves no record of its slots, and the kernel's killer of large processes strikes a waiting parent too. |
| Let counts lapse with time | A call that crashes after ten minutes would then end workers for ever. |
| Start in a child, and move back once the call waits for a result that is not saved | It needs no new message, and such a wait proves that the call has got past wherever it died before. But the child would first replay all saved callees one at a time, which is 40 s for 40,000. |
| Clear the count on that same evidence, while the call still runs in a worker | It spares the child altogether. It needs a new message through the hub and the shard, and another for a client's lambda. And it leaves the crawl for all else that runs in a child: every lost call of a cluster of two, and the functions that were beside a crash. |
| **Let a child look ahead** | Chosen. It removes the cause for all of those, and the bound on deaths is untouched. |

The worker decides when, by the rule that it has for its own threads, since only it knows whether slots are short of calls. A child that looked ahead at every wait would
have had thousands of lost parents each start hundreds of calls at once. The child says of each request whether its thread could find more, and whether it is early.
An early request does not make its parent count as waiting, or the child that runs one call at a time would be given a second.

## Results

The 14 processes had three cores, so the starts of the new workers show in every figure. The rate is over the 10 s that begin 2 s after the last kill.

| Build | Losses | Calls a second | The run |
| --- | --- | --- | --- |
| Before | 3 | 519 | 22.1 s |
| Before | 4 | 4 | Unfinished after 60 s, and 50 minutes at that rate |
| A child looks ahead | 4 | 448 | 29.8 s |
| The same, with calls as rows | 4 | 499 | 28.3 s |
| The same | 6 | 271 | 43.1 s |

The slots allow 640 a second and 19 s. Each row is one run. We did not separate the time of the kills and starts from that of the child.

## What is left

- A call is still blamed without evidence. After its fourth loss, each further one costs it the start of a child and the loading of its program there, and its own requests cross a pipe. The fourth option above would end that.
- The goal of losing at most 10% with a kill every 2 s is not measured. A worker's start takes more than 2 s of a core, so three cores cannot play it.
