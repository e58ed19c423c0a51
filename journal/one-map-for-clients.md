# One engine for a client's lists and ranges

## The problem

A list gave 0.6 million saved answers a second, and a range 1.6. Each item of a list was a `Call` with two futures, a survey with a digest, and three locks.
`RangeMap` was a second loop over `LambdaMap`. After an unusual answer it withdrew its spans, sent 4,096 calls singly and waited for the last of those before it sent more, which leaves a cluster idle if calls are long.

## Options

| Option | Verdict |
| --- | --- |
| Send every list in spans from its start | A first answer or a corrected input would withdraw running calls, in short maps of long calls, which gain nothing from spans. Not built. |
| **One queue of single calls and spans** | Chosen. A range begins with spans. A plain list changes to them once 4,096 calls have simply returned. |
| One engine for workers and `main` too | Those two already share `code/branch`, which runs a lambda where the map is and sends its last call. A client's code is not woven, so it sends the lambda. They have no step in common. |
| Ranges for `Knotwork.map` in `main` | Its lambda would have to be shipped, which needs a proof that it only builds a call. Not built. |

`UnsentItems` holds what is still to go, and takes items back. So withdrawing spans is only putting their items in front again, and nothing is drained. `Row` packs neighbouring items that cannot change, by a template if they are indexes. `MapCalls` knows whether a call would still be the same.
Every check still comes before each result.

## Smaller causes

| Cause | Its share before | Change |
| --- | --- | --- |
| The check before each result parsed the routine's name and searched its class file. | A third of the thread, for a range with a consumer | It is looked up by name. |
| A plain loop in `main` named calls by a `ByteBuffer`, whose hash codes collide for short numbers. The tables had turned into trees. | 22% of `main` in `equals` alone | A call is named by a digest. |
| Each step of a top-level task copied its routine's name, and hashed the copy. | 7% of the slots | Tasks share the plain name. |
| A worker's memory of the last function never matched a name that has a fingerprint. | Not measured | It remembers the name as it was sent. |
| `UnfilledFields.calling` took a lock at each call. | Too small to see | It is asked until it has passed. |

## Measured

The builds took turns on a default cluster on 32 AMD EPYC cores, with `TopLevel 1500000`, and then 150,000 calls from `main`. The later build also has [straight code for flat arguments](flat-arguments.md). The changes were not timed apart.
The machine waited 34 to 236 s for its host in each run, and the passes last only a second or two, so compare within a row. Every sum was right.

| Thousands of saved answers a second | Before | After | The thread's ns for each, before | After |
| --- | --- | --- | --- | --- |
| List | 385, 480, 515 | 966, 676, 742 | 2211, 1348, 1332 | 297, 375, 354 |
| List with a consumer | 194, 275, 306 | 1076, 807, 848 | 4995, 3236, 3044 | 827, 1064, 1058 |
| Range | 1328, 797, 1066 | 1436, 1050, 1161 | 106, 157, 108 | 77, 88, 86 |
| Range with a consumer | 744, 487, 643 | 1096, 789, 730 | 1215, 1593, 1195 | 775, 893, 1002 |
| `Knotwork.map` in `main`, third pass | 341, 269, 299 | 443, 297, 406 | | |
| A plain loop in `main`, first pass | 52, 39, 43 | 58, 50, 64 | | |

## What is left

- A consumer still costs 0.7 µs for each result, mostly to look up every system property and to copy the list of security providers. An unpatched JDK counts no changes to either. So a map with a consumer stops near 1.3 million a second.
- Sets, queues and a program's own iterators still go singly.

## Stopped calls

The control leader had two tables of calls that had ended out of turn, one for maps that a client attends to and one for the rest. They are now one, in which a map is attended or not, and the rule for trying calls again is written once.
A client that comes back now finds its calls still waiting, where they used to be dealt again.
