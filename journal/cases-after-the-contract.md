# The collected cases, after the contract

Testers, which were models, have collected 409 small programs that each once showed a bug. Most have a control, which is the same program without the trigger.
None had run since the rules for functions and the engine of `map` were rebuilt. They are numbered in parts, as in [the bugs' entries](bugs).

**At 6d27e7b0, 325 were run and 312 were right.** None showed a new loss or wrong answer. Three did not end in time on starved cores, and are not judged. **The other 84 were not run**, among them all of parts 7 to 9, which are about hangs, locks, reports to operators and the machine.

## Counts

| Part | Cases | Run | Right | Controls run | Right |
| --- | --- | --- | --- | --- | --- |
| 1 | 25 | 13 | 11 | 0 | 0 |
| 2 | 11 | 11 | 9 | 1 | 1 |
| 3 | 30 | 28 | 28 | 15 | 15 |
| 4 | 32 | 32 | 31 | 32 | 27 |
| 5 | 45 | 45 | 45 | 44 | 43 |
| 6 | 49 | 46 | 45 | 3 | 3 |
| 7 | 30 | 0 | 0 | 0 | 0 |
| 8 | 13 | 0 | 0 | 0 | 0 |
| 9 | 8 | 0 | 0 | 0 | 0 |
| 10 | 3 | 1 | 1 | 0 | 0 |
| 11 | 30 | 30 | 29 | 0 | 0 |
| 12 | 41 | 41 | 40 | 24 | 20 |
| 13 | 9 | 9 | 8 | 0 | 0 |
| 14 | 31 | 25 | 25 | 0 | 0 |
| 15 | 7 | 7 | 7 | 1 | 1 |
| 16 | 8 | 8 | 8 | 0 | 0 |
| 17 | 6 | 6 | 3 | 0 | 0 |
| In no part | 2 | 1 | 0 | 1 | 1 |
| The first release's | 29 | 22 | 22 | 0 | 0 |
| All | 409 | 325 | 312 | 121 | 111 |

A case that ran more than once counts by its last run. No other control was run.

| Part | Not run |
| --- | --- |
| 1 | `restore-across-forget`, `emptied-shard-after-forget`, `shard-reset-after-forget`, `emptied-shard-in-later-stripe`, `clock-jump-forgets-new`, `clock-jump-ends-forgetting`, `known-C3-first-answer-forgotten`, `known-C2-analyst-drops`, `upgrade-drops-accepted-calls`, `upgrade-over-old-install`, `lost-output-exit-0`, `data-folder-readable` |
| 3 | `look-ahead-fills-heap`, `map-items-fill-heap` |
| 6 | `client-many-statics`, `map-answers-fill-heap`, `slow-client-livelock` |
| 7 | All 30 |
| 8 | All 13 |
| 9 | All 8 |
| 10 | `worker-deadlocks-itself`, `class-loading-takes-all-slots` |
| 14 | `large-backlog-never-copied`, `forget-fills-disk`, `submit-fills-low-disk`, `answers-flood-worker-link`, `parents-filled-by-pool`, `bumped-copies-fill-heap` |
| In no part | `record` |
| The first release's | `fat-parents`, `large-arguments`, `many-jars`, `many-refs`, `plain-calls`, `strata-model`, `version-leak` |

"Right" is the case's own verdict. Most cases accept an explicit error in place of plain Java's value, so a right case shows no wrong answer, and does not show that the program ran. Only the controls show that.

## Each case that was not right

| Case | What showed | Verdict |
| --- | --- | --- |
| `worker-without-signals` | With `-Xrs` in `JAVA_TOOL_OPTIONS`, a worker ended with a stack trace. | A bug of c6f78b27 that the README did not list. Fixed, see below. |
| `restart-on-older-kernel` | Where `close_range` fails, a stuck coordinator stayed down. | Likewise |
| `lombok-lazy-getter` | A sound program is refused. | Open, and in the README |
| `saved-line-numbers` | A saved exception has line 8, where an edit has moved it to 9. | A limit that `docs/reruns.md` states |
| `known-G6-cache-seen`, `known-G8-library-thread-local` | A later probe expects to see a write that was refused. | [The cases are wrong](bugs/4.3-trusted-cache.md). |
| `late-copy-cuts-file` | Its function writes a file, so it never reaches its fault. | Refused by rule 5 |
| `known-G13-fallback-saved` | Its function uses a temporary file. | Refused by rule 2 |
| `equal-but-not-shared` | Its function calls `Math.random`. | Refused by rule 2 |
| `server-without-users` | It builds an earlier release from the history, which the copy under test lacked. | Not judged |
| `map-holds-items` | Its client did not map 6,000 items of 100 KB in 150 s, in three runs. | **Not judged.** By the code, a bare `Iterable` with a consumer goes one call at a time, as at c6f78b27, and starved cores would explain it. That release had not ended when its one run was stopped at 185 s, setup included. A hang is not excluded. |
| `copy-spreads-damage`, `replacing-disks-spreads-damage` | Each was stopped at 240 s, on starved cores. | **Not judged.** Both are about lost data, so run them first. |
| `stripe-outage-fails-submitted` | Three times its `main` left no mark. Its folder lay inside the working folder, so `submit` made the paths relative. | A fault of this run's setup. From another folder it is right, and it counts so. |

| Control | Verdict |
| --- | --- |
| `submit-sees-later-file`, `time-budget` | Refused by rule 2: one asks whether a file exists, and one reads the clock. |
| `known-G2`, `G3`, `G5`, `G6`, `G7`, `G8`, `library-plugin` | They change an unlisted library's static state, and were refused before the contract too. |
| `client-library-state` | One probe passes a Guava cache with a lambda in it. Its author had recorded that one probe of this control is refused. |

These are right by a refusal under the contract:

| Rule | Cases |
| --- | --- |
| 2, no outside | `chance-gives-one-value`, `time-budget`, `submit-sees-later-file`, `pipe-read-by-two-copies`, `stale-file`, `jni-reload`. So are probes of `known-G12-file-exists`, `staged-link` and `settings-file-only-in-main`, and of their controls. |
| 5, no changed file | `deleted-output-not-written`, `appended-report`, `unjoined-fork`, `late-copy-overwrites`. So are probes of `calls-past-a-throw` and `first-answer-read-early`, and of their controls. |
| 7, a frozen `Ref` | `bumped-ref-saved`, `client-bumps-ref`, `ref-changed` |

Many controls of parts 3 to 5 accept a refusal too. Their errors were read, and all but those above are about static state, a changed argument or an unsupported type. They were not compared with c6f78b27 probe by probe.

## Cases that stage their fault from inside a function

These write a mark, read a clock or draw a number only to show where and how often a body ran. Rule 2 refuses that, so five cases failed before they had tested anything: `forget-splits-parent-and-child`,
`restore-undoes-orders`, `dead-clock-keeps-vote`, `failed-initializer` and `passing-fault`. In a copy of the cases, such deeds went into one class that is listed by rule 9, as the fault harness's recorder is. All five are then right.
The same change was made beforehand to the shared programs of the cases about calls, the scheduler and operations, and to `timed-wait`, `verify-misses-difference` and `lost-calls-first`. No check was changed. Nobody else has reviewed the copy.

## The two fixes

| Bug | Options | Chosen |
| --- | --- | --- |
| `-Xrs` | Doing without the handlers would end a worker with no drain. Refusing the flag would make a site change the options of all its JVMs. | Nodes override it. Where it comes later than their own flags, as in `KNOTWORK_JAVA_OPTS`, the worker refuses it in words. |
| No `close_range` before Linux 5.11 | Marking each descriptor in turn works everywhere, but another thread may open a file meanwhile. `unshare` prevents that, and a container may refuse it. | `close_range` first. If it fails, try `unshare` and mark each. |

Both cases failed before the fixes and are right after them. `CommandsTest` and `PosixTest` have a test each, and neither was run without its fix. The older kernel is imitated by `strace`, and no real one was tried.
The first run after that fix failed on starved cores: the coordinator had started again, but did not answer within the case's 30 seconds. The second was right.

## The real models

The testers' models ran unedited at 6d27e7b0, on two workers of four slots, and their output was compared with plain Java's. Of 27 runs of 12 programs, 24 were equal.

| Run | Result |
| --- | --- |
| VaR on Strata, exposure on finmath, a night of sleeping calls | Equal, with 96% to 100% of the slots in use |
| Bad JSON, three kinds of bad trade, a chain, a lattice, five ways to write rows, six ways to share data, and four more | Equal. The cores were too busy to judge how well the short calls spread. |
| A book that catches a `StackOverflowError` | It fails, as the manual of c6f78b27 also says. |
| Calls from a parallel stream or a future inside a function, in two runs | Refused, with a message that c6f78b27 has too |
| The notebook, from Python | All its calls ended. It checks only shapes. |
| The JUnit project | Two tests pass, and the one whose function sorts its argument is refused, as intended. Its pom needed the new version. |
| The Spring Boot jar, under `java -jar` | Refused with the remedy, as the manual of c6f78b27 also says. Its pom needed the new version. |

The bad trade that spins for ever was not run.

## Data of the five releases

`ReleasedFolderTest` had whole folders of four releases, but of c6f78b27 only one with unfinished calls. It now has one that c6f78b27 wrote and was killed on, with the 59 records that it read back itself. All five open whole, and gain stripes.
`ReleasedDoorsTest` has the first answers of the four releases that had any.

That cluster's folder was also started with 6d27e7b0. Both of its runs were listed, both first answers were served with no execution, and the ordinary calls ran again to the same values, since the rules have changed.

## A later build

At cb443608, from a fresh clone, `bin/knotwork stress` gave the right digest for 4,000 valuations. The archive, unpacked outside the checkout, gave it for 200. A run of 100,000 was too large for the busy cores, and was stopped after five minutes.

Nine cases ran on that build. The two fixed ones, `stripe-outage-fails-submitted`, `chance-gives-one-value` and `cache-outlives-run` were right. `lombok-lazy-getter`, `saved-line-numbers`, G6 and G8 failed as before.
There was no time for a wider sample, for `examples/`, for the Boot jar under `knotwork run`, or for the refusal of `-Xrs` in `KNOTWORK_JAVA_OPTS`.

## How it was run, and what that cost

The machine's load was mostly 70 to 220 on 32 cores, so no time here means anything. Unchanged, the cases went at under four a minute, and four changes made them faster:

| Change | Where |
| --- | --- |
| One patched JDK for all, as in an installation. Each case had built its own. | Nearly all after the first 45 |
| No huge pages | Likewise |
| The quick compiler alone | Cases that compare values or try commands, and none about heaps, servers or the scheduler |
| One coordinator, and a cluster that stays up between cases | Up to 121 cases that only compare a program with plain Java, and their controls. They took 6 to 20 s each, where they had taken 50 to 90. Most of the first release's cases had one coordinator too. |

So these runs say little of the optimizing compiler's effect on the write barrier. The real models ran with it.
