# Spans, blocks of answers and ranges

## The problem

A night in three minutes needs 450,000 top-level calls a second. On 512 cores the client's thread spent 3 µs on each, and the control thread was 38% busy at a third of that rate.
Each call was a task, a ticket and an entry in a linked hash map at the control leader and again at a hub, and each answer was a message. A killed night resumed at the rate at which saved answers came back, 0.27 million a second.

## Options

Only the chosen ones were built, so the others have no figures.

| Option | Verdict |
| --- | --- |
| One task runs a whole span as a lambda with a `map` inside | It needs no change in the servers. But a crash, a local failure, a turn and a withdrawal would each concern the span and not the call, and a lambda that calls no function could not be stolen. |
| Spans stay whole in the worker's queue | It saves one small object for each call, and puts spans into every rule of the scheduler. |
| **Spans are whole from the client to the worker's door** | Chosen. A task may carry a `Block`, the market cuts it by counts, and the worker takes it apart. Every rule for a call stays as it was, and a thief takes from the far end as before. |
| A public `Range` collection for every `map` | It would be a new kind of value, for the encoder, the barrier and looking ahead. A function's `map` gains nothing from it, since its items never travel. |
| **`Cluster.mapRange`** | Chosen. |
| Look for a changed default once for each block of results | It is ten times quicker with a consumer, but hands over stale results first, and misses a change that is undone. The check stays before each result. |

## How it works

- **A range** is a `Template`: the encoded arguments with a gap for one number. The client finds the gap by encoding 0 and 1, and checks it against the real encoding of three more indexes. If that fails, as for a `double` parameter or over 1 KB of arguments, the calls go singly.
- **A list** is packed into one array for each row of calls with the same routine. That serves `main` and Python too.
- **The market** keeps one record for a span, in pages of 64 tickets (`Holdings`). Lost calls are taken apart, since each has its own rank.
- **The log** holds the template and two numbers for up to 65,536 calls. The rows of older logs read as before. Which calls are answered was already a bit set, so a client gets each index once across a change of leader by the same means as for a list.
- **The client** keeps a small answer in a cell of 12 bytes. Anything but a plain value is given to the code that handles a list's calls. If a call must be made again, the spans are withdrawn and 4,096 calls go singly, then 8,192 and so on, so that corrections are parallel and a night with one new first answer gets its spans back.

## Measured

One machine of 32 cores, 3 coordinators, 8 workers of 2 slots, two million calls that do nothing. The builds took turns, and each cell has all three runs, in thousands of calls a second.
The passes ran in this order in one client, so the first includes its warming up.

| Way | Before | After |
| --- | --- | --- |
| List, new calls | 171, 269, 267 | 283, 296, 295 |
| List, saved | 362, 498, 584 | 651, 542, 595 |
| List with a consumer | 374, 397, 416 | 443, 434, 439 |
| Range | | 1540, 1603, 1586 |
| Range with a consumer | | 724, 814, 774 |
| Range of ten million, which repeat those calls | | 1305, 1620, 1723 |
| `Knotwork.map` in `main` | 400, 366, 421 | 425, 429, 470 |
| The control thread, in µs for a call, over all of the client's passes | 1.7, 1.35, 1.27 | 0.49, 0.49, 0.46 |

Packed lists and blocks of answers were not timed apart. Together they gain lists and `main` 10 to 20%, which is within the spread of the old runs for a saved list, since the client's thread is the limit there. The range gains the rest.
At 450,000 a second, by arithmetic, the client's thread would be 53% busy with a consumer, and the control thread 22%. In one run of ten million the client was once refused as busy, and waited.

## The check before each result

In a profile of `main`'s map, half of the helpers' time went to reading the environment, mostly in `Properties.forEach`, which also takes a lock. `ChangeableSettings` now looks up each remembered property instead.
On four shared cores, taking turns, a range with a consumer took 960, 991 and 893 ns of the client's thread for each call before, and 880, 836 and 818 after. For a list the noise hid it: 2599, 2473 and 2085, against 1867, 2391 and 3339.

## Faults

On a local cluster of three coordinators, a range of 1.5 million indexes went to a consumer that checks their order. A worker was killed in one run and the control leader in another.
Each index came once, and the longest stalls were 0.2 and 0.8 s. The wider window below brought [an old hang](bugs/withdrawn-stretch-stops-dealing.md) to light.

## A lambda that calls no function

The first test of a range took a minute for 34,000 calls, and I first took that for a hang in the new code. A worker's window stayed at one task for each slot until some *call* had ended, and these lambdas made none.
The end of a task now counts too. The test class fell from 88 s to 37 s, on a shared machine.

## Longer rows for each worker

The commit "Deal each worker a long row of neighbouring calls" had a hub raise a worker's demand to what that worker had answered in the last two to four seconds, up to 4,096.
By arithmetic that is 1,100 to 2,200 neighbours on 800 workers, in place of 50. With three workers of one slot on four shared cores, the stress model at COST 0 took 13.2, 9.2 and 7.3 s without it, and 13.0, 9.7 and 6.9 with it, on clusters that were still warming up.
That shows no gain, and could hardly have shown one, since so few workers have long rows anyway. My count of the workers' bytes read zero, so it told nothing. Deeper queues also make a lost or slow worker dearer, so the next commit removed it.
It should be tried again with dozens of workers on each hub.

## What was missed

- **Locality.** Stretches are still for each hub, and not for each worker.
- **Three million saved answers a second.** A range gives 1.6, with the client's thread 18% busy. Each index still costs a worker a virtual thread and a turn of its scheduler. Whether the workers or the control thread set that limit was not found out.
- **`main` has no ranges.** Its lambda runs in the client, with a `Call` for each item. To ship it, the weaver would have to prove that it only builds a call from what it has captured.
- **One engine for every `map`.** A range and a list share `LambdaMap`'s checks, but `code/branch` is still another.
- **The simulator** sends lists, which travel as spans, but no templates. `SpanScenarioTest` and the fault harness have both.
