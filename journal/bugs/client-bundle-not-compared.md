# A client's changed resource bundle was not noticed

**Found by** a tester (a model) who was set on the fix of [6.3](6.3-client-static-summary.md), which caused it.

**How it showed.** A client replaced a static `PropertyResourceBundle`, and got 0.02 for 0.05. A field of a `ThreadLocal` subclass was missed too.

**Cause.** Some of the JDK's objects are compared by a summary. That of a bundle had only its name and locale, and that of a thread-local only its value.

**Fix.** They now have the entries, and the fields that a subclass adds. The tester also saw the summaries of `set2DigitYearStart` and of a cancelled `Future` lose something, once each. Those are mended, with [others of the kind](6.3-client-static-summary.md), but every such summary is a guess that could hide another case.

**Test.** A line of `statics.txt`, which `SharedStateTest` runs under `run` and as a client.
