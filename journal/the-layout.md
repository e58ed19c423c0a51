# The layout of the code

## The problem

A review named four places where a newcomer gets lost. The top of `program/code` had 27 loose classes, with imports that ran back to it. `values/form` was one package of 18,000 lines.
`app/cli` held a JSON codec, the dispatcher for `main` and the host of submitted runs. And 59 names each belonged to two or more of the product's top-level classes.

The goal was also that `program/` and `core/values` be 6,000 lines shorter, not counting moves. **That is missed, and this work made them 589 lines longer.**

## Sizes

Lines of main Java source, with comments and blank lines. The last column also has other changes that landed in the same hour.

| Module | c6f78b27 | Before, at 6d27e7b0 | After |
| --- | ---: | ---: | ---: |
| `knotwork-api` | 206 | 339 | 339 |
| `core/values` | 22704 | 24912 | 25323 |
| `core/protocol` | 8196 | 10690 | 10698 |
| `core/net` | 3413 | 4359 | 4416 |
| `program/guard` | 12118 | 13039 | 13025 |
| `program/code` | 36952 | 38184 | 38585 |
| `storage/store` | 5863 | 6459 | 6477 |
| `storage/replication` | 7296 | 8213 | 8224 |
| `roles/worker` | 18108 | 22263 | 22491 |
| `roles/hub` | 3947 | 4257 | 4327 |
| `roles/coordinator` | 12847 | 15435 | 15468 |
| `app/client` | 5452 | 5553 | 5629 |
| `app/cli` | 14417 | 18606 | 10409 |
| `app/json` | 0 | 0 | 3366 |
| `app/driver` | 0 | 0 | 2949 |
| `app/host` | 0 | 0 | 2066 |
| `app/web` | 743 | 935 | 935 |
| `app/backup` | 0 | 1420 | 1425 |
| `app/stress` | 537 | 537 | 537 |
| All | 152799 | 175201 | 176689 |
| `program/` and `core/values` | 71774 | 76135 | 76933 |

| Step | Lines in `program/` and `core/values` |
| --- | ---: |
| New packages: imports, `package-info` files and three small classes | +288 |
| Renames, which make some lines wrap | +19 |
| Four long files split: headers, imports and constructors, less about 30 dead lines | +282 |
| `@GuardedBy`, and two small changes | +78 |
| Methods that nothing called | -78 |

So about 110 lines were deleted there. The 8,300 lines that left `app/cli` only moved.

**Wrong guess:** that the removal of the old imitation had left much dead code. An index of every declaration and reference, made with javac's tree API, showed 17 members in the whole product that nothing used.
The rest of what it listed is reached from woven code, by reflection or through a record's `equals`, or is used only by tests.
A search for repeated lines gave 608 pairs, nearly all alike only in shape. Of six that were read, five are commands' outlines or bare overrides. The sixth, the two linked lists in `OpenCalls`, is the same logic twice. It was left, since it is on every call's path.
Six thousand lines can therefore go only with behaviour, such as the search for first answers under earlier releases' keys, and that must stay.

## `program/code`

Four references tied the top to the packages below it. `Checkable`, `Cover`, the marker `WovenCheck` and `BundleLoader.weaves` cut them, and the rest was a move by script.
The module's `package-info.java` has the rows, and `ArchitectureTest` allows a package to use only earlier ones.

| The plan's package | What it became |
| --- | --- |
| `bundle`, `identity`, `statics`, `weave` | As planned |
| `settings` | The environment and the stamps. What answers a read stayed in `inputs`. |
| `outside` | It is still `inputs`, like its page in the manual and its half in `guard`. Its core is one cycle of 34 classes around `Machine` and `Asker`. |
| `parallel` | It is still `branch` and `ahead`, since `hooks` lies between them. |
| `firstanswer` | Three classes. The rest is in `Identities`, `Coverage`, `values/call` and the worker's `Relay`. |
| | `load` and `constants` are new. |

The cost is that 141 members became public, where they had been private to a package.

## `app/cli`

`json`, `driver` and `host` are modules, so Maven keeps them from using the command. The host needed only two of its methods, which are now `MainJvms`.
Three lists of Knotwork's own packages had to learn the new names: `Traces`, `OwnFiles` and `MainThread`.

## `values/form`

Each candidate was tried on the index before anything moved.

| Group | References into it from the rest | References out | Members to make public | Moved? |
| --- | ---: | ---: | ---: | --- |
| `raw`: fields without constructors | 49 | 3, cut by `JdkFields` | 28 | Yes |
| `program`: what the encoding asks | 44 | Only to `raw` | 0 | Yes |
| `check` | 0 | Many | 35 | Yes |
| `show` | 0 | Many | 31 | Yes |
| Earlier releases' forms | 8 | 52 | 146 | No |
| `Ref`s | 28 | 61 | 151 | No |
| Constants | 20 | 54 | 97 | No |
| Lazy fields | 20 | 38 | 89 | No |

The last four are parts of one walk. The encoder calls them in the middle of an object, and they start encoders of their own and set their modes.
An interface would have to be nearly the whole `Encoder`. So the package still has 16,500 lines, and a cycle of 91 classes.

## Long files

| File | Before | After | What left it |
| --- | ---: | ---: | --- |
| `StaticChecks` | 800 | 288 | `FingerprintText`, `RoutineFields`, `FieldDigests`, `CallerFingerprints`, `WorkerComparison`, `StaticRefusals` |
| `Refs` | 646 | 444 | `FetchedContent`, `RefReceipt` |
| `ObjectForm` | 622 | 490 | `FieldContents`, `ObjectClasses` |
| `Library` | 599 | 417 | `Libraries`, `ClosedEntries` |
| `Encoder` | 741 | 741 | Nothing. It has one job, and half of it is the modes of that walk. A second object would cost an allocation for each call. |

A dispatcher is no longer also the `RunningCall` that `inputs` asks. A worker's is `StrandCall`, which took 13 hooks from `CallDispatcher`.
`mishap` stays on both, because woven code calls it when the stack or the heap is full, and must not link a class then.

## Names

Sixty-one classes were renamed, and six nested ones. `Call` is now the worker's key in flight, and `Run` and `Job` are the control leader's. The others are `TopLevelCall`, `WorkerRun` and `OutgoingJob`. The two `Branches` are `BodyBranches` and `SideWalks`.

Nine names are still shared: `Manifest`, `Marks`, `Message`, `Outbox`, `Refusal`, `Request`, `Rules`, `Submission` and `Tally`. Most are named in the frozen level, in planted bugs, in the patched JDK or in the stress model's keys.
The nested records `Status.Run`, `ForgetJobs.Job` and two `Outcome`s are in the frozen level too.

## Locks

A script marked each field that is used only in its class's `synchronized` methods: 78 fields in 45 files. Error Prone found no race. It named two lambdas that run under their caller's lock, which were rewritten.
Fields under a block or a `Lock`, and all of `guard`, are not marked.

## That no key moved

The README's program and `examples/swaps` ran on a cluster of 6d27e7b0. The new build then opened that folder, and executed nothing for either.
The frozen level names two constants by their classes, so those two labels changed with the packages. Their values did not.
