# A parent in a child process waited behind items that Java never reaches

**Found by** an independent tester (a model).

**How it showed.** After a worker was killed, a parent that caught its map's exception and called a fallback never ended.

**Cause.** A child told its worker neither that a request was withdrawn nor which was due. So endless items kept the slots, and the reserve went to one of them.

**Fix.** The pipe carries both. A child sends withdrawals at once, and looks ten times a second for requests whose turn has changed.

**Tests.** `ReplacedJvmTest.aParentInAChildIsNotHeldUpByItemsThatJavaNeverReaches`.

**Cost.** That look, in children only.
