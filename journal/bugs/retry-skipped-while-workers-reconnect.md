# A worker's own failure stands while the sound workers reconnect

**Fixed.** The caller got an explicit error that is not saved, as it did before [such failures were retried](../local-failures.md). A rerun gives the right answer.

**Found by** freezing coordinators during retries. The cluster had three coordinators and two workers of two slots. Only the client and one worker had `-Drisk.fixing=3`.

```java
@Knot static int prop(int item) { nap(100); return Integer.getInteger("risk.fixing") + item; }

@Knot static int tree(int depth, int id) {
    return depth == 0 ? prop(id) : sum(Knotwork.map(upTo(4), i -> tree(depth - 1, id * 4 + i)));
}
```

Run `tree(3, 0)`, for which plain Java gives 2208. After 1.5 s, send SIGSTOP to a coordinator that both leads control and is the sound worker's hub.
In two runs of three, the client got "reads the system property risk.fixing", with no list of the workers that were tried.
The answer was right when such a coordinator was killed (three runs), and when the frozen one had only one of the two roles (three runs).

**Cause,** by reading. `LocalFailures.failed` lets a failure stand at once if `Fleet.places` has no other worker. A new control leader has forgotten who was barred,
and does not know of the sound worker until that has left its frozen hub. So this needs every sound worker to be out of touch at once.

**Fix.** For its first 6.6 s, a leader that has taken over from another keeps a failure for which it knows no other worker (`DeferredFailures`), and rules as soon as one has come.
So on a cluster of one worker, such an error comes up to that much later just after an election.

**Test.** `LocalFailureScenarioTest` has a worker arrive 4 s after the election. The real processes above were not run again.

## What held

Each was run once or twice, and gave plain Java's answer or exception. The faults were timed by the clock, so not each need have met a retry in flight.

- Retries under a lock that the callee takes too, also with a frozen worker, and for a file that no worker has.
- A worker barred during a tree of 256 leaves, and during a chain of 600 levels.
- A killed control leader, a killed sound worker beside another, and the cancelling of one of two runs that shared their calls.

We also tried the [memory budget](bushy-recursion-crawls.md), on three workers of 256 MB that shared three cores with another cluster. Each sound program gave the right answer in about a minute.

- Three chains of 7,000 levels, of which two began under a lock that the due one needed at its end, with and without a killed worker.
- Four chains of 7,000 levels, and a chain of 12,000 with a leaf at each level, each with a killed worker.
- `bushy` with a killed worker gave the depth error after 26 s.
