# A JVM flag replaced a first answer

**Found by** a tester, which was a model. The fix of [4.8](4.8-unlisted-inputs.md) had caused it, and ca269c89 was right.

**How it showed.** A function with `acceptFirstAnswer` read a file. Run again with `-Djava.awt.headless=true` or `-ea`, it read the file again and gave a second answer. Another function had parsed XML, and had an `assert`.

**Cause.** A stamp lists all that the program has read on the worker. 4.8 added entries that nearly every program reads. For an ordinary result that costs a rerun, but a first answer cannot be computed again.

**Fix.** `Stamps` tells the entries that bind a first answer from those that were read in passing, and stamps a first answer with the former alone. They are what ca269c89 noted.
An ordinary result's stamp lists the others last and ends with their count, so the difference survives when another worker receives it. Stamps without that byte mean what they did.
4.8 had also stopped noting a `java.*` or `jdk.*` property by name when the authors' code read it. That is noted again, so such a first answer still follows it.

**A wrong guess.** Leaving out the four new entries looked sufficient. But 4.8 also notes, under their old names, properties such as `javax.xml.parsers.DocumentBuilderFactory` that the JDK looks for in vain.

**Test.** `FirstAnswerFlagsTest` printed `second none` for `first none` before.

**Cost.** One byte in a stamp, and one digest for each first answer. A first answer that itself reads the heap's size or has an `assert` stands when those change.

**Open.** As in ca269c89, a first answer is still set apart by a zone, a locale or a named property that only another function has read. A stamp of more than 123 entries stands for all of them, and binds the first answers of a worker that receives it.
