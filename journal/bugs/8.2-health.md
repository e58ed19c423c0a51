# 8.2: `health` said healthy when stopping one coordinator would stop the cluster

Found by independent testers, which were models, at ca269c89 (`store/deaf-member-is-healthy`, `operations/healthy-without-raft`, `calls/no-worker-untold`).

**How it showed.** A coordinator's replication port was blocked and its main port open. `health` said healthy, and a rolling restart that trusted it stopped the cluster. Separately, with the only worker dead, a run said nothing for 40 seconds.

**Cause.** A member reported on itself, from a flag that was set once when it had caught up. Nobody asked the leaders. Only `health` and `stress` knew of the lack of workers.

**Fix.** Each group's leader names the followers that it has not heard for 2 seconds, or that have not synced within 5 seconds what was committed. The second test covers a member whose disk hangs while it still answers. A new leader counts on nobody until they have answered it.
The control leader shows such a coordinator as not voting. A hub that cannot reach a leader already told the control leader so, for placing workers, and `health` now says it too.
After 3 seconds with no worker, the control leader tells every client, and one that has unfinished calls prints a notice once.

**Tests.** `TruthfulToolsTest`, whose cases for the blocked port and the missing worker both timed out before the fix. `HealthTest.theHubsMustReachTheLeaders` needs a new field, and so could not fail before. No test hangs a follower's disk.

**Cost.** `up` and `health --wait` return a heartbeat later. `status --json` has one more field for each hub.
