# 4.7: Files were judged by the text of their paths, and their existence not at all

**Found by** independent testers, which were models, at ca269c89. Our own journal had admitted the first part (G12).

**How it showed.**

- A function asked whether a file exists, the file appeared, and the next run still got 5 for 4. A notice was all that we gave, and none for a library.
- A library's initializer did without `conventions.properties`, which the user had and the worker did not: 730 for 720.
- A function linked an input into its scratch folder and read it there. The result did not follow the input.
- Twelve calls wrote one scratch file and read it back, and got [9, 1, 2, 3, 4, 9, ...].

**Cause.** Nothing recorded a test of a file. "Just made" meant that the text of the path lay under something that the same thread had made, and was asked only when the file was opened.

## Whether a file exists

| Option | Verdict |
| --- | --- |
| Refuse it | Functions wait for marker files and make folders for logs, libraries look for settings, and the fix of 2.4 advises `Files.exists`. |
| Put it in the stamp | A stamp lists 16-bit codes of what the caller has sent, and the caller cannot know the paths beforehand. |
| Ask the caller at each test | A saved result runs nothing, so it would still be stale. A function that waits for a file would hold a round trip in its loop. |
| Check against the worker's disk at each use | That is not the caller's disk. Two workers that differ could derive keys from each other for ever. |
| **Save the answers with the result, and let the caller check them** | Chosen. |

The worker answers from its own disk, and the question and its answer are saved with the result (`Assumptions`). Whoever uses that result inherits them, up to the top-level call.
The caller asks the same questions each time that it takes the result. If an answer differs, it sends the call again in a bundle whose environment has its own answer (`Corrections`).
A result that is contradicted leads to a derived key, so each state of the files has one saved answer, and calls that asked nothing are not run again.

In the second call a library, or a relative name, is given the caller's answer. The authors' code with an absolute path is refused if the worker still disagrees, since it may be waiting for the file and would wait for ever.
What an initializer, a library's cache or another thread was told goes with every later result of that copy of the program. A library is told the worker's home and working folder, so a file that it misses there is also looked for in the caller's.

## Which files are a call's own

Files are now judged by their real paths. A move or a hard link makes a file the call's own only if it was before, which also lets a function read back a draft that it has renamed. That used to be refused.
The record belongs to the attempt and not the thread.

Writers of one file do not wait for each other, since many calls may write one log and a parent could wait for its child. Each notes itself in a register that a machine's workers share (`FileWriters`).
A call that has read a file back, and was not its only writer from its first write to its end, has met a passing fault: it runs again, and fails the third time.

**Tests.** All seven of `FileInputsTest` failed before. The first printed `[false, false]` four times, the library's printed 730, and a linked file was read.
The test of one scratch file failed in another way than the case: on one worker, a call was refused as if it read a stranger's file.

**Cost.** A result grows by about the length of each path that it or its callees asked about, and over 64 KB of them is an error. The caller makes one `stat` for each at every use.
A result that is contradicted costs a second top-level call at each use, and each new set of corrections loads the program again. A call makes about six system calls more for each file that it writes.
A library that measures a file is now refused, as one that reads it was. So is a call that reads back a scratch file which its waiting parent has written too. Saved values have a new wrapper, and old ones read as before.

## What is open

This fix had bugs of its own, in [what functions do to files](4.7-functions-own-files.md), [scratch files](4.7-scratch-files.md) and [corrected calls](4.7-corrected-calls.md). Those files add to this list.

- If one call gets two answers about a file, as when it waits for it, only the last is kept. What it asked about a file that it then makes or removes is dropped, so its first answer stands.
- The caller checks when it takes the result. For a `fork`, that is now [before its parent touches a file](fork-meets-parents-file.md).
- The values that `delete`, `mkdir` and `createNewFile` return, and `toRealPath`, are the worker's. So is what a library finds directly in the temporary folder or under `/proc`, `/usr/lib` and the like.
- A field with `@Cache` can keep an answer about a file for calls that did not ask. [Other caches](cached-file-answer.md) cannot.
- Writers on other machines, under another `KNOTWORK_CACHE`, or on a thread that a function has started, are not in the register.
- A call that is reached under two different sets of corrections can run once for each.

We found no fix for the values of `delete`, `mkdir` and `createNewFile` (`KnownInputBugsTest.aResultFollowsWhatCreatingAFileReturns`), and wrote no code for one. A call that succeeds makes its own assumption untrue, so a check afterwards
turns down the fresh result too, and the second run gives the wrong value. Only never saving such a result, nor its callers', would be right, and then a model that makes a folder for its log would run whole each time.
Refusing any use of the value would refuse `if (!dir.mkdirs() && !dir.isDirectory())`, which the manual allows.

Three narrower fixes were thought through later, again without code. Refusing only a use of what `createNewFile` or `delete` returns would refuse programs that `ScratchFilesTest` requires to work.
Saving a `false` as an assumption that the file is there, or is not, mends only the half in which nothing changed. Giving a `true` a token that the caller accepts once mends a repeat by one process, but not one by a parent or by a later run.

## The values of `delete`, `mkdir` and `createNewFile` are refused

When a function makes such a change to a file that is not its own, `ChangeOutcomes` looks at the instruction after the call. The value may be dropped, or lead to a `throw` if it is false, which keeps `if (!dir.mkdirs() && !dir.isDirectory()) throw`.
Any other use is refused before the change is made, in a library too, and so is one by reflection or by a method reference that returns it. Nothing is woven.

**Test.** `ScratchFilesTest.aFunctionMayNotUseWhatChangingAFileReturns` replaces the expected failure. Seven places in older tests used such a value, mostly to misbehave in a first attempt only, and were rewritten.

**What no fix can reach.** `if (!file.delete()) throw` is `Files.delete`, and a saved call of either returns where a second one in plain Java would throw. A program can catch that, or ask `exists` before it makes the file.
A call that ran twice to repeat its change would no longer be run once, so only refusing every change would close this. The manual says that a saved call does not repeat its changes.

Running such a call at every use would not give Java's answer either. A worker that dies between making the file and saving the result leaves the same disk as one that found the file there, so the next attempt cannot tell which to answer.
A refusal is possible, but would have to cover `Files.delete`, `createFile`, `copy` and `move`, and `if (!exists(report)) write(report)`. The released manual allows those, and they are sound unless the same call is made again.
So this has a line in the README, and `KnownInputBugsTest.aRepeatedCallMeetsItsOwnChangeOfAFile` is expected to fail.

**A hole in the refusal.** Any later `throw` passed for the one that a false value leads to, so `if (!file.createNewFile()) isNew = false; if (bad) throw ...` was accepted.
The `throw` must now be inside the branch, with no way out after any statement. Two more ways in the same test failed before.

## Closed: a body that depends on its own change runs twice

| Option | Verdict |
| --- | --- |
| Refuse the change if the call has asked about the file, or if the method insists on its state | It refuses `if (!dir.exists()) dir.mkdirs()` and every export by an atomic move, which the released manual allows and which are sound. |
| Refuse only the repeat | A parent's or a later run's use of a saved result cannot be told from the first. |
| **Run the body again at once, and save only if it ends alike** | Chosen (`RepeatCheck`). That is the very repeat which a saved result stands for. |

The second run is due if a file's presence differs at the end from what the call relied on, by a question, by a callee's question, or by a method that throws otherwise. If the second run changes such a file again, as one that takes the next free name does, it is refused too.
A first design would have written a row twice in `if (!exists) header; append row`, so the second run's appends go to `/dev/null`. A body that must start over after such a change is refused, since its first outcome would never be known.

One more hole turned up. `if (!file.delete()) throw` saved its exception when the file was missing, and threw again once the file was there. That test is now an assumption.

**Tests.** `RepeatedChangesTest` has ten ways to claim a file, and replaces the expected failure. Five older tests had functions whose repeat differs. Four now use methods that work either way, and one asks for the refusal.

**Cost.** The first call that makes a folder or a file in such a way runs twice. A parent whose saved callees make a file, ask about it and remove it can be refused although plain Java would repeat it alike.

**What is left.** An attempt that dies between its change and its end leaves the same disk as a program that found the file so. The next attempt must go on from there, or no call that has made its folder would survive a crash. The manual says so.
