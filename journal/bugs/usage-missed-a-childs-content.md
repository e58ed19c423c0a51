# `usage` missed what a child process stored

**Symptom.** A `Ref` that a function made in a worker's child process did not count among its user's stored bytes. It was found by reading.

**Cause.** A child counted content in its own `RunRecord`, but its `Figures` carried only the functions' totals and the printed text.

**Fix.** `Figures` also carries what each run has stored since the last one, and the worker adds that to its own count. A child sends its figures before each outcome, so they come before the run can end.

**Test.** `ReplacedJvmTest.whatACallStoresFromAChildCountsAsUsage`.
