# The summary of `stress` counted fewer workers than its table listed

**Found by** a model that ran `stress` once.

**How it showed.** The summary said two workers, and the table had three.

**Cause.** By reading, the summary describes the workers that were there at the start, whose slots its shares divide by, and did not say so. The table lists all that took part. The run itself was not repeated.

**Fix.** A further line counts those that joined later. Adding them to the slots would have understated how busy those were.

**Tests.** `StressReportTest`.
