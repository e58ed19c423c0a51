# What a reading of the second redesigns left to mend

Models read the product's source as it changed from 1da07683 to 0a45c645, and the added lines of the simulator and the fault harness. They left out the tests and the manual, and their search for twins was not complete.
Nothing below has been run, timed or changed.

## Defects

| Place | What is wrong |
| --- | --- |
| `HubClaims.passUp` | It is also true for a claim that the cache answers. `AnswerTimes` may then time a key that never went to its shard, which stops that shard's timing of claims for up to 10 s. |
| `SubmitQueries.cancel`, `Mains.cancelAllOf` | They go round `Rights.cancel`. So `revoke` cancels a submitted run with no audit event for that, and does not list it. |
| `RunRecord.reportContent` | Only `SlotEngine` calls it, so content from a child process is missing from `usage`. |
| `client.args` | Only `bin/knotwork` applies it, and `Jvm` does not, so a submitted `main` lacks those flags. |

## Written twice

| Place | What to do |
| --- | --- |
| `ProgramFiles` walks a manifest's `Class-Path`, without the rule for a trailing slash. | Share `ClassPath.addAsNamed`. |
| `Passes.received` repeats the steps of `Rights.received`. | Let `Rights` be the one gate. |
| `shorten` in `Audit`, `SubmitQueries` and `RunBook` | Call `Preview.clip`, minding that it adds dots. |
| `median` in `SlowLeaders`, `SlowLinks` and `Symptoms` | Keep one. They differ for an even count. |
| `Slots.chargeLongSteps` | Share the walk of `showSteps`. |
| `Handshake`'s refusal of an unknown service | Call `Hello.lacks`. |
| `Library.isInAny` | Call `isArchive` and `nameOf`. |
| `FrameDraft.KEPT_BYTES`, `LaneService.MOST_HELD_BYTES` | Share the constants of `Frames` and `SocketLink`. |
| `client.args` and `few-cores.args`, and two tests for a collector in `bin/knotwork` | Keep the four shared flags once, and name the two tests for what differs. |
| The chunks in memory of `ParcelTest` and `JsonRoundTripTest` | Share one fake. |

The commands' like fields for picocli are declarations, and can stay.

## More complicated than need be

- `Caches.ofLibraries` has no caller, and `KeyTable.Entry` is an empty subclass of `Keyed`.
- `Questions` has two flags and a sentinel for how long to wait out an outage. One argument would do.
- `Values.functionsSearchedForLazy` saves a lock that `MethodSignature.isCalled` has saved already.
- `MainProcess` cuts words off a command to change its main class, which `Jvm` should take as an argument.
- `Catalog.isKeptAsTrue` stores a boolean as an empty symbol.
- `RunBook` builds `Weights`, `UsageBook` and `FirstCopies` for `ControlLeader`, which could build them itself.

## Work in the wrong place

- `FieldFacts.search` searches the bytecode of every class, though only a library's need it. `ObjectForm.isSealed` does not use the kept `Findings`.
- `Coverage.stampedIdentity` asks for `SearchPath.refusals` for each function, and two instances of `FileUsers` make the same search.
- Each read of a jar's entry walks the stack and all libraries, even if its name is known.
- `Template.with` encodes each index twice.
- `RunBook.loadOf` walks all runs every 20 ms for a run near its limit, though an allowance needs only two numbers.
- `SpareCores` reads the same files three times in each window.
- `Queries.status` builds up to 300 ended runs only to drop them, and `submit` reads the program's jars twice.

## Long files

| File | Its second job |
| --- | --- |
| `Encoder` | Keeping track of `Ref`s and their ties |
| `StaticChecks` | The text of a name with a fingerprint |
| `Slots` | Choosing a lane, and charging for it |
| The control group's `Run` | Its client's presence, and how it ended |
| `ObjectForm` | Questions about lazy fields |
| `Hub` | Reporting |
| `RunBook` | Ruling on failed calls |
| `Calls` | None. It is one state machine. |
