# Explanations claim only what they have checked

## The problem

A tester, which was a model, worked as an analyst for a week of nights, and got twelve untrue explanations. Most had one shape. A helper that was written to *describe* something was also trusted to *decide* it. The walk that names changes decided whether there were any, the likeness that suggests a partner decided who the partner was, and limits that keep output short decided what a search had found.

So each decision now rests on something exact, and the descriptive helper only puts it into words. Where no exact answer exists, the output says that it guesses.

## When are two results the same?

| Option | Verdict |
| --- | --- |
| Teach the walk each kind of value that it misses | Not enough. It now reads transient fields and the order of a `SequencedMap`, which gives better words. But a JDK class has only its `toString`, and the next library hides its state in another way. |
| Compare the outcomes' bytes | Wrong both ways. An outcome that names a part of the arguments has equal bytes for different values, which nobody had reported. And `--part` has no bytes of its own. |
| Bytes where an outcome is only a value, and otherwise a digest of the decoded value | Built. If they differ and the walk finds no place, `diff` says so. |

Two exceptions with one text and different traces now count as differing, with no move, so they rank last.

## What moved most?

Any change that was no number used to count as infinite, so that a date in each result made all calls tie. It now counts for nothing, and a part that comes or goes counts for the numbers in it. Only a value that turns into a failure or a NaN is infinite. The walk lists 1,000 changes, but adds up all. Calls that only one run made are listed apart, so that six small new trades cannot hide the large old one.

The sum has no units. A `long` that holds a time outweighs the amounts beside it, and `--part` is the remedy.

## Pairing among millions

Up to 1,000 top-level calls are decoded and paired one to one, and `--value` and `--child` now use that pairing. They had one of their own, which took the call with the same number.

For more, a map from keys to calls was rejected on an estimate of 100 bytes a call. Each run has a sorted array of 64-bit digests of function and arguments instead, and the earlier run has another that includes the outcome: 24 bytes a call. The chance that any two of ten million calls are confused is about one in 100,000, and it would affect only the count. The call that is shown is paired by 128 bits and compared by its bytes. What has no equal is still set side by side in order, and the output says how many those were.

## Calls that wait to be recorded

A lambda that runs ahead may run again, so its calls wait with its output. When too many waited they were recorded at once, and stayed when the lambda was dropped.

| Option | Verdict |
| --- | --- |
| Soft references | Not built. `HelperRoom` holds helpers back by the heap in use, so the record would slow the run. |
| A temporary file | Not built. It loses nothing, but puts users' arguments on the client's disk, and needs a bound as well. |
| Count the call, and keep nothing else | Built. Numbers stay right, and `inspect` already tells of gaps. The recorder drops calls at the same 32nd of the heap. |

Nothing tells of dropped output, so a `Cleaner` gives its room back. That is as late as the next collection, and so a gap can appear that exact accounting would avoid.

## A first answer that may be a later run's

A lookup does not say when its result was saved. So after any `forget --first-answers`, an earlier run's first answers are hidden, even those that were young enough to stay. A warning beside the value was rejected, because the calls that follow would have the wrong arguments too. A digest in the record would cover only top-level calls.

## What was not measured

None of this was timed. By reading, `diff` now loads an unchanged program twice, walks every number of a result that differs, and reads a record of over 1,000 calls two or three times. The testers' cases had shown each fault at 6d27e7b0, but the new tests were not run on the old code.
