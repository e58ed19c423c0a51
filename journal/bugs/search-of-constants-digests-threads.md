# A client digested Knotwork's own threads without end

**Found by** the suite. Two tests of `UnlikeCopiesTest` hung, with the client's `main` at full CPU.

**Cause.** The watch on loops had added a static set whose members hold their threads. A client's lambda can reach that class. The search for what constants hold enters none of Knotwork's objects, but it took a digest of each member of a set first, and so walked through the threads into most of the JVM.

**Fix.** It takes no digest of such a member. My first guess was to leave out a library's concurrent sets, as its concurrent maps are. That changed nothing, since Knotwork's own jars do not count as libraries.

**Test.** `UnlikeCopiesTest`.
