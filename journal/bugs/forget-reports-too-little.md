# A `forget` reported no results, although it had freed some

**Found by** a model, which saw it once when the control leader was lost during the command.

**Cause,** from reading. The counts are in the control leader's memory, and the command asks for them five times a second. What a lost leader had not yet told is lost with it, and its successor finds nothing left to cut.

**Fix.** The command says so whenever two leaders have answered it. Exact counts would need each shard to record, with each cut, what that had removed and for which order. That is a new stored format, for one line of a report.

**Test.** `ForgetCommandTest`, which checks only the report.
