# The last wrong answers

This follows [what the contract left](what-the-contract-left.md). Of the README's seven wrong answers, two are closed, one is narrower and four stand. One of the two is [a caught full heap](containing-failures.md#a-full-heap-that-is-caught).

## A log that is kept in memory

A logger may read the clock because nothing flows back from it. A function broke that by giving it a handler over a `ByteArrayOutputStream`.

| Option | Verdict |
| --- | --- |
| Judge each reading of a record's time by the handler that asks | A stack shows classes and not objects, and Logback's console and its memory stream share one class. It also costs something at each line. |
| Run the body again with a shifted clock, as for the orders of tables | Each library reads the time in its own way, and each line would be logged twice. |
| **Judge the object when the program makes it, hands it over or fetches it** | Chosen (`LogSites`, `KeptLogs`). A line that is logged costs no more. |

A function is refused if its own code does one of these:

- It names a stream or a writer for a log, other than the standard streams or a file's.
- It makes a handler, an appender, a formatter or a filter with a field that could keep something, or gets one from a logger. A lambda's captures count as fields.
- It takes the lines out of Logback's `ListAppender` or `CyclicBufferAppender`.

An initializer may make any of them. We tried a static stream and a static handler, and the write barrier refused both at the first line. A handler that only its logger held did leak the time, which is why fetching counts.
The first fix of that did nothing: it went through the handlers by a stream, whose frames made the use look like Knotwork's own.

A function that makes such a handler and keeps no time in it is refused needlessly. The patterns cover Log4j too, which was not run. An appender that is reached only through an iterator or a cast of a library's own is not seen.

## A client's late values

**This design was set aside, and its patch is lost.** [A refusal at the call](bugs/21.7-admitted-wrong-answers.md) has since narrowed the bug.
It came too late for the whole suite. Its test's eight rows passed once, but that run was reported as failed, since a second run had deleted its reports. No other test of clients was run with it.

`close` compares a field's digest with the one at the call, and has none if the field's class was first used later. A worker has the value that the field began with, so in this design the client asks one.
The question is a task whose name has only the fields in doubt. It runs nothing, and answers yes or no. An error needs both the late value and what it comes of to differ.

Comparing the field with the constant that its initializer assigns needs no cluster, but misses a table. Initializing the class again in a loader of its own would repeat its effects in the client.

Only a client that has first used two such classes after a call asks anything. If no worker answers within 30 s, or the lambda reads over 512 fields, it closes without an error. The error is still late, as for a changed `Ref`.

## A process of a submitted `main`

A process that is given a stayed file's name as an argument now ends the run, at the line that starts it. If it had written that file, the run would have failed at its end anyway.

A name inside a script, or one that the process has itself, still goes unseen. `inotify` reports no failed open, and a failed look-up leaves no time on its folder. A preloaded library misses static programs, and tracing is often forbidden in containers.
So the known bug's test now runs `sh -c`, and its old form is a row of those that are refused.

## Needless reruns beside a source

The names of the files beside a launched source are in the identity of each function that may look up a resource, so that a saved "absent" is not served once the file is there.
Stamps could do that for only the names that were looked up. But they go by a code of each name, and the bundle has only digests, so its format would have to change. It gives no wrong answer, and is listed.

## A long loop of first answers

We had one try on busy cores. A loop of 3,000 in `main` had not reported its first hundred when it was stopped after 15 s, its start included. That was not profiled, and nothing was changed.

## Those that stand

Each argument was read again and held. Nothing was built.

| Issue | A further idea | Why not |
| --- | --- | --- |
| Like `Ref`s | Refuse `==` on an object of a `Ref`'s content | `indexOf`, a set and each library compare by identity too, and within one `Ref` that is right. |
| 12.5 | Refuse a record or a string as a key of an `IdentityHashMap` | Serializers keep such sets of all that they have visited. The contract names this as a remainder. |
| 12.10 | Report each read of a static field while its class is being initialized on that thread | It needs a hook at each such read in every library, and at one end of a cycle the early read is the usual, harmless one. |
