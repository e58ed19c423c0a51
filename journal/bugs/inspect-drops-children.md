# `inspect` lost the children of a body with a parallel stream

**Found by** a tester, which was a model.

**How it showed.** Of 2,000 calls, `inspect` listed between 1,475 and 1,999, and exited with 0.

**Cause.** `Children` added to a plain list from the pool's threads.

**Fix.** It adds under a lock. If calls come from several threads, it runs the body to its end and sorts them, so that their numbers do not depend on timing.

**Test.** `AnalystToolsTest.inspectListsEveryCallOfAParallelStreamInOneOrder`. It was not run on the old code. Its first version counted the heading as a child, since the cluster refuses such a body with a message that names the function.

**Cost.** `--limit` does not cut such a body short.
