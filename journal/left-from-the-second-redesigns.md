# What a reading of the second redesigns left to mend

*What was added here after 02897ca5 describes [work whose code is not in this history](work-that-was-set-aside.md).*

Models read the product's source as it changed from 1da07683 to 0a45c645, and the added lines of the simulator and the fault harness. They left out the tests and the manual, and their search for twins was not complete.
Nothing below was timed.

## Done

- Three defects: [`revoke` and submitted runs](bugs/revoke-cancelled-submitted-runs-unseen.md), [a child's content](bugs/usage-missed-a-childs-content.md) and [a submitted `main`'s flags](bugs/submitted-main-lacked-client-flags.md).
- `Rights` is the one gate for a client's messages. `Handshake`, `Library.isInAny`, the constants of frames and two tests' fake chunks each share their twin.
- `Caches.ofLibraries`, `KeyTable.Entry` and `OwnCalls.outsideFunctions` are gone. The last was the only dead member that a search for names used once found.
- `Questions` takes one argument for how long to wait, and `Jvm` takes the main class.
- `StaticChecks` has given the text of a name to `FingerprintText`.

## Left on purpose

| Place | Why |
| --- | --- |
| `shorten` in `Audit`, `SubmitQueries` and `RunBook` | Each is one line, and the dots of `Preview.clip` would change what is stored. |
| `ProgramFiles`' walk of a `Class-Path` | It needs each name as written, to refuse absolute ones and keep the paths. `ClassPath` keeps real paths. |
| `Slots.chargeLongSteps` | It needs each slot's meter, which `showSteps` does not give. |
| `Values.functionsSearchedForLazy` | A method can have several signatures, so it is no twin of `isCalled`. |
| The four flags in both `client.args` and `few-cores.args` | One file of flags cannot include another, so five places would each have to name a third file. |
| Two tests for a collector in `bin/knotwork` | One asks whether the operator has chosen any, and the other whether it is not ours. |
| The commands' like fields for picocli | They are declarations. |

A search of the whole tree for like runs of six lines gave 432 pairs, of which 399 are alike only in shape. Of the 40 longest, the top three are the benchmarks in `verify/bench/unseen`.
Most of the others are in tests, the simulator or the commands' declarations. Not all were opened.

## What remained when this was written

| Place | What to do |
| --- | --- |
| `Catalog.isKeptAsTrue` | It stores a boolean as an empty symbol. |
| `RunBook` | It builds `Weights`, `UsageBook` and `FirstCopies` for `ControlLeader`, which could build them itself. |

### Work in the wrong place

- `FieldFacts.search` searches the bytecode of every class, though only a library's need it. `ObjectForm.isSealed` does not use the kept `Findings`.
- `Coverage.stampedIdentity` asks for `SearchPath.refusals` for each function, and two instances of `FileUsers` make the same search.
- Each read of a jar's entry walks the stack and all libraries, even if its name is known.
- `Template.with` encodes each index twice.
- `RunBook.loadOf` walks all runs every 20 ms for a run near its limit, though an allowance needs only two numbers.
- `Queries.status` builds up to 300 ended runs only to drop them, and `submit` reads the program's jars twice.

### Long files

| File | Its second job |
| --- | --- |
| `Encoder` | Keeping track of `Ref`s and their ties |
| `Slots` | Choosing a lane, and charging for it |
| The control group's `Run` | Its client's presence, and how it ended |
| `ObjectForm` | Questions about lazy fields |
| `Hub` | Reporting |
| `RunBook` | Ruling on failed calls |
| `Calls` | None. It is one state machine. |
