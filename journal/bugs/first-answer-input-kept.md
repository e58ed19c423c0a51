# What a first answer had read stayed in a static cache

**Found by** an independent tester (a model). It takes only plain use.

**How it showed.** `fixing(edition)` accepts its first answer, and reads a file through a static Caffeine or Guava cache, a memoized supplier or a static object's lazy getter.
The file went from 4.25 to 9.99, and a new run's `fixing(2)` still gave 4.25. An ordinary function that used the same cache saved 4.25 too, although a cold worker refuses it.

**Cause.** A worker's copy of a program outlives the run. The guard refuses a store by a method that was under way at the read, but it noted only the libraries' methods above the program's innermost frame.
A cache's loader is the program's own code, so the cache below it was never noted, and nor was a getter.

**Fix.** It notes every method of the program or a library that is under way, as far out as the call's body. The manual already said that such input may not be kept.

**Test.** `KeptInputsTest`. Without the fix, both of its refusals were answers. Another cache may still be filled after the read.

**Cost.** Each read by a first answer walks its call's whole stack. A function that reads inside one cache's loader is refused if it then fills a static cache of the same library, even if the first was its own.
