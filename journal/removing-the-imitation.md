# Taking the imitation out of the worker

Functions that change files, ask about them, draw or read clocks are now refused. This entry is about the code that called the imitation: the worker, the protocol, and `map` and `fork`.

| What went | What it did |
| --- | --- |
| `RepeatCheck`, `LikeCalls` | Ran a body twice to see whether its files made it end otherwise, and gave like calls one draw |
| `TenureWait`, `Tenures`, four messages, and the shard's memory of its last actor | Fenced a late copy of a call |
| `FileForks`, `FileUse`, `Effects.FILE`, `Obstacle.FILES` | Made a parent wait for any fork, and a loop for any call, whose code named a file |
| Doubtful drafts, and `CalledFunctions` | Threw away a draft that an earlier item might have written a log for |
| Kept calls in `main`'s maps | Had the cluster give turns to calls that wrote files. A client's `map` keeps them, for first answers. |
| Assumptions in `Function` | Carried answers about files up to the client |

**Order.** The callers went first, before the refusals, behind the no-op defaults of `RunningCall`. The classes could then be deleted one by one, and every commit compiled. The price was a few commits at which the tests of the imitation failed.

**What stays.** `TurnRule` and drafts, since a door's early read would be kept for good. A fork whose call reaches a door unforeseen still has its parent start over, or ends `main` with an error.

**A wrong guess.** A door's process or server can still change a file that a later item's draft has read. So a check for doubtful drafts was put back, and its test then passed without it too. Every call of a trial is ahead of its turn, even the first, so a door below it is stopped before its process or socket, and all later drafts are thrown away. The check went again, and the test stays in `ItemTurnsTest`.

**A null's message.** It named its variables among the assumptions. Three homes were weighed.

| Home | Verdict |
| --- | --- |
| The identity | Every rename would rerun everything. |
| The stamp | A stamp is the program's, and holds 255 bytes. Names are each function's own, and one message would mark all results. |
| The place where the assumptions were | Chosen, as a `Footnote`. The stored form does not change, so old records are read as before. What cannot be read there counts as another build's names. |

**Tests whose meaning changed.**

| Test | Change |
| --- | --- |
| `TenuresTest`, and three tests of `Confirm` in `KeyScenarioTest` | Dropped with their subject |
| `OutOfTurnTest`: a library's write before its turn, an item that finds an earlier call's file, a stream that sees a fork's write | Dropped, since those writes are refused |
| `OutOfTurnTest`: a map that writes files without its client | Its function is now a door that reads, and records through the listed class. The assertion is the same. |
| `OutOfTurnTest`: a library's write in a fork, a thread or an initializer | Still refused, in the new words |
| `ItemTurnsTest`: a first answer sees what earlier items appended | Six rows had a function append. The row in which `main`'s lambda does stays. |
| `UnawaitedCallsTest`: a folder that only `main` has, and a file made after a call | Dropped with the questions about files |
| `NullMessagesTest`: a draw outlasts a rename | Dropped, since an ordinary function may not draw |
| `KnownTurnBugsTest`: two tests of 12.8 | Dropped, since both programs are refused |
| `NeighbouringRunsTest`: a call that appends is not taken over | Reversed. A call that could use a file is taken over like any other, which closes that half of 14.4. The test of a cancelled run now uses a door, which still waits. |
| `RunningAheadTest`: the common shapes stay parallel | The function now has a branch that appends to a log, and never takes it. That covers plain loops, `map` and `fork`, in `main` and in a function. |
