# Looking into calls, and calling from Python

## The problem

A failure's trace cut arguments to 200 characters, and did not say which item of a `map` had failed. Nothing showed a call's
children. From Python each call started a JVM, 6,000 positions overflowed the command line, and a library's bean could not be read.

## Children and replay: work them out again

The cluster keeps a result under a hash. It keeps neither the arguments nor who called whom. Recording those would add bytes to
every call, for the few that anybody looks at, so it was not built or measured. Functions are pure, so running one body on the
analyst's machine, with its calls answered from saved results, gives the same children. That needed no change to any node.

- `inspect` turns branching off, so that children keep their numbers. Each then costs a round trip, which is why it stops at 100.
- `replay` keeps branching on, and goes down one level at a time: the client remembers which call threw each exception. Running the
  failed child inside its parent's body would give a debugger the whole stack. It was not built, because without branching every earlier
  sibling costs a round trip, and with branching the child would run inside a lambda's trial.
- A failed `run` writes its top-level call to a file, with the content that it names, because a temporary cluster is gone afterwards.
- The `map` index is one more frame, added only to exceptions that came from a call. Those are fresh copies, while a program's own
  may be shared. An exception that the lambda makes or wraps itself therefore has no index.

## JSON for ordinary classes

Strata's `SwapTrade`, `InterpolatedNodalCurve` and `MultiCurrencyAmount` were sent to Python and back. The first version looked right,
and the curve gave the right rate. But the curve keeps its day count in a map of `Object`s, and the JSON had only `"Act/365F"`, which
would be read back as a string. Such fields now name their class, and the curve and the trade come back equal to the originals.

## Time from Python

These are for one coordinator and one worker with two slots, on 32 cores that were busy with other work. Each row has 500 calls.

| Case | Load average | Median | 95th percentile |
| --- | --- | --- | --- |
| An answer that this process has had before | 88; 53 | 0.18 ms; 0.30 ms | 1.7 ms; 1.6 ms |
| An answer saved on the cluster, new to this process | 88; 53 | 15.9 ms; 10.5 ms | 35 ms; 23 ms |

The goal was 10 ms. The second row misses it at these loads, and a quiet machine was not measured. Such a call is still accepted
with a sync and dealt to a worker. A client that asked the shard first would avoid both. Starting the process took 1.5 to 1.8 s, and a
`map` of 5,000 new trivial calls took 1.5 s.
