# A linked library's `Class-Path` was resolved in the wrong folder

**Found by** a tester (a model).

**How it showed.** `lib/pricing.jar` was a link into `store/`, and its manifest named `rates.jar`. Java reads `lib/rates.jar`. Knotwork looked in `store/`, and gave a fallback or another jar's rate.

**Cause.** Every entry was made canonical before its manifest was read. The JVM does that only for the entries of its command line.

**Fix.** A manifest's entries are resolved against the path by which its jar was found.

**Test.** `NearbyFilesTest.whatIsOnTheClassPathIsFound`.

**Cost.** None.
