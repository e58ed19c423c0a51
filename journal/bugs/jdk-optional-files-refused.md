# The JDK was refused its own optional files

**Found by** a tester, which was a model. The fixes that landed with [4.8](4.8-unlisted-inputs.md) had made it show, and ca269c89 was right.

**How it showed.** Loading the default trust store was refused with "looks for jssecacerts beside its code", and drawing text with the same for `badfonts.txt`, even with `acceptFirstAnswer`.

**Cause.** A missing path under the code cache is refused, since the user's folder may have that file beside the jar. The worker's patched JDK lies in the same cache.

**Fix.** That rule passes over `java.home`, whose files were always open to all.

**Test.** `JdkFilesTest` failed with that refusal before. It leaves out the fonts, which a machine may lack.

**Cost.** None.
