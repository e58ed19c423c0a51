# What has been checked of the fixes since 6d27e7b0

Seven models fixed bugs side by side, each on three or four cores. So many fixes have had the suite and their own tests, but not all that a fix should have. This lists what is owed.

| Cases | Run on their fix | Their controls |
| --- | --- | --- |
| 18.1 | Both right, on its first version | Both right |
| 19.2 to 19.6 | All right. 19.1 has [a trial on separate machines](many-runs-on-many-machines.md). | Right for the servers' cases. Not run for the workers' four. |
| Part 20 | 16 of 17 right, in one run each on the last code. `second-copy-fails-first` took [a second fix](bugs/20.5-second-copy-fails-first.md). | All 17 right |
| 21.1 to 21.3, 21.5 | All 17 right, before their last commit | None |
| 21.4, 21.6, 21.7 | All 19 give plain Java's answer or an error. | Three right. **Those of `first-answer-keeps-cache` and `scoped-value-crosses-runs` are now refused.** The rest were not run. |
| Parts 22 and 23 | Twelve right. [Most hangs are open](hangs-that-are-left.md). | Eight right |
| 24.1, 24.2 | Thirteen right. `profile-blames-caller` and most of the page are open. | None |
| Parts 1 to 17 | Only the two `spreads-damage` cases, which are right | Right |

- Most new tests were not seen to fail without their fixes, and few ran five times. Each bug's file says so where it is known.
- The real models were not timed. Six of them, and the README's program, ran for a tester.
- [One tester](finds/fixes/README.md) tried the fixes, and found six bugs. It did not try the servers' queues, the hangs, the explanations or the certificates.
- `bin/faults` did not run whole, nor with `--drives`. `RunningAheadTest` and `ItemTurnsTest` ran four times each, and not 20.

## The cases of lost data, run again

Each ran once, on four crowded cores. **Most of parts 1 and 11, and all their controls, are still owed.**

| Cases | Code | Verdict |
| --- | --- | --- |
| The nine of 1.1 to 1.4 | fac5c5c8 | Right. No control ran. |
| 1.5, and the three of 1.6 | fac5c5c8 | **No verdict.** They could not be set up in time, three at once and at a low priority beside a build. We did not rule out another cause. |
| `full-disk-cuts-report` and `report-beside-folder-lost` of 11.8 | 0225c760 | Right. No control ran. |
| The rest of parts 1 and 11 | | Not run |
| `second-copy-fails-first`, three times, and `map-mixes-across-forget` | 0225c760 | Right, and so were their controls. |
| In `finds`: `halted-run-empties-input`, the three of `fetch` that lost data, `stopped-worker-cuts-process`, `python-set-asked-again`, `mending-prunes-kept-backups` and `freed-answer-mixes-call` | 0225c760 | Right, and so were the controls of all but the last two, which did not run. |
| The cases in `finds/operator` | | Not run |

## The whole suite

| Commit | Outcome |
| --- | --- |
| 45d70568 | 11 tests of five classes failed. Their authors had run none of those classes. Two were a sound program that was refused, and a record that changed at a frozen level. |
| e1b8dca5 | 2 of 3,664 failed: [`LibrariesOfVersionsTest`](tests-changed-since-6d27e7b0.md#after-the-second-whole-run) and [`DeepChainsTest`](bugs/heap-full-just-short-of-the-depth-limit.md). |
| With those two mended | No whole run. The linter and the classes near the changes were run. |

A lesson: `ArchitectureTest`, `FrozenLevelsTest`, `ExpectedFailureTest` and `ManualTest` take seconds, and any change can break them. Run them before each merge.

## Later

At fac5c5c8 all 36 cases of part 21 were right, and 34 controls. The other two were the refusals above. At b901c4f6, 40 of part 12's 41 cases were right. `known-G6-cache-seen` differs in one probe of five, which was not looked into. Part 12's controls were not run.

The README's program, two examples and 15 runs of the trial models ended well at b901c4f6 and at 6d27e7b0. In single cold runs on four cores, swaps took 20.1 s for 18.2, Var 14.1 for 13.4 and Cva 8.5 for 7.7. The rest were within 0.3 s, or quicker. A client's function runs three times only if it goes through a `Map.of` itself. A look-up, passing or returning one, and its callees, run once.
