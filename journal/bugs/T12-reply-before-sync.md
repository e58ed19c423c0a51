# T12: the plant `reply-before-sync` could be missed

Found in the fault harness's own README at ca269c89.

**Cause.** The harness sees only what clients and parents receive. An early reply shows there only if its value travels all the way up in the few milliseconds before the leader dies with it.

**Fix.** `plants/try reply-before-sync` now uses the simulator, which runs the real shard and checks each message against the log. All 20 seeds of `calm` fail with "a value of call 12 was seen before it was saved" or the like, with no fault needed.
With the plant compiled in, four tests of `KeyScenarioTest` fail as well, among them `nobodyGetsAValueBeforeItIsApplied`. Both run in `bin/test`, on a simulated clock. With the harness's options, `try` still uses real processes.

**What failed.** A new fault froze the other four coordinators for a second, killed all, and wiped the leader, so that whatever it had answered was surely lost. It missed the plant in all four runs, probably because the control group stops too, and no answer reaches a client. It was taken out again.
`--drives --faults slow-then-power` caught the plant for 11 results, but those were received after the power was back, so by chance again. **On real processes the plant can still be missed.**

**Found on the way.** `bin/faults --drives` no longer started: "A lambda in Load reads the field Mount.CLOSE, which has another value in your process". The harness is a client that calls `acceptFirstAnswer` functions, so all the static state that they might read is compared with a worker's, and a handle of a native function holds an address.
The handles are now fields of each `Mount`. The refusal stands for any client that keeps such a handle in a static field, unless it is marked `@Cache`. Leaving the address out of the comparison would pass a field that the client has set to another function.

**Cost.** None.
