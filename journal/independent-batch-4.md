# The fourth independent batch

After [the third batch](independent-batch-3.md), a fourth author read only the manual and wrote 40 new programs, half of them sound. They use OpenCSV 5.9, JsonPath 2.9.0,
Weka 3.8.6, JTS 1.20.0, ta4j 0.16 and the JDK. The programs are model-written and model-labelled, and each label was fixed before any ran.

Each ran at 98822a44 on two workers of two slots, three times under `run`, with its argument and its outside input changed for the last. Plain Java gave the expected output.
None ran through a `Cluster`. The pass mark was no silent wrong answer, and at most two sound programs refused.

| | Sound: right | Refused | Unsound: refused | Wrong |
| --- | --- | --- | --- | --- |
| First run | 16 | 4 | 18 | 2 |
| After the fix below | 16 | 4 | 20 | 0 |

**The rule failed this batch on both counts, and still fails on refusals.** Nothing hung. Three of the 18 use Weka, and were refused for the same reasons as its sound programs, and not for their mistakes.
The second row shows only that the fix works on the programs that it was made for. No fresh batch has tried it.

## The wrong answers

Both were changes that a library made to an object in the program's static field, and that passed for the filling of a cache.

| Program | Cause | Fix |
| --- | --- | --- |
| A function calls `set` on a static JsonPath document. All three runs were wrong. | A library's `Map.put` was trusted unless a command lay within four frames, and JsonPath's lies deeper. | A command counts at any depth if the program keeps the object. So does a call that returns nothing or its own object, unless the write is thread-safe. Apart from that, only a class that is known as a cache may replace an entry that an initializer made. |
| A function calls `enter` on a static ta4j `TradingRecord`. The first run was refused, and the next two were wrong. | `Position.operate` tests its field `entry` and then fills it, which looked lazy. The call was refused at its next write, but the first one stayed on the worker, and later calls saw an open position. | In an object that the program keeps, a lazy field may not be filled from the method's parameters, within six frames of the program's line. |

"The program keeps it" means that one of the program's static fields leads to it, or no static field does, as with a `Ref`'s content. What lies behind a library's cache is not meant.
Finding out takes a search of the static heap, so it is asked last, and the answer is remembered for a library's own objects. What the new checks cost was not measured.

Before the fix I wrote six siblings: `put`, `map` and `renameKey` on the document, `set` in `main`, `put` on a `Ref`'s content, and a static `Position`. Five gave wrong answers, and the last
threw an exception that plain Java does not. All six are now refused. The 60 sound programs of the earlier batches give what they gave before: 59 are right, and one is refused.

I considered two other fixes, and built neither. Loading the program again after a refusal would have hidden ta4j's later runs, but other calls see the write before the refusal, and a lone `Position` is never refused.
Distrusting every `put` into a plain map that the program keeps needs no names, but would refuse a library that fills such a map to answer a question.

## The refusals, which stand

| Program | Cause |
| --- | --- |
| Two that train a Weka classifier | `weka.core.Environment` lists all environment variables when Weka starts. I did not look for what would be refused after that. |
| Weka's `Instances` as an argument | A nominal attribute holds a `Hashtable`, which cannot be copied. |
| A JTS `Geometry` as an argument | Its `envelope` is filled on first use, but is protected and is used by several methods. The error's advice works: with the field in `META-INF/knotwork/caches`, the program is right. |

## Still open

These come from reading the rule, and were not run.

- A library's own static field may still keep what its first caller passed, as in `getInstance(settings)`.
- A method that is not named as a command, and that returns an answer, may still add a new key to a map. So may a deep command, once a question has filled that map or made it on demand.
- A write that was wrongly trusted stays on the worker, even if its call is then refused.

Each of four batches has found a wrong answer, and here the fault lay in what is taken on trust from libraries. That trust rests on names and shapes, so a fifth batch may well find another.
