# T10: `BundleTest` compared less of a rebuilt jar, and allowed a larger upload

Found by a reading of the history at ca269c89 (9ede03b0 and 1968ed73).

**The same bundle key for a rebuilt jar was wrong.** Put back, it fails, and it must. A program can open its own jar through its code source, and `resourcesAndCodeSourcesAreAsInPlainJava` requires what it finds there to be as in plain Java.
The test's two jars differ in the order of their entries, their times and a comment in `pom.properties`. With one key, a worker would run one of them on the other's file.

**In its place.** The old key mattered because results were reused. So the test now publishes both jars, loads them as a worker does, and requires the same identity, which is what a result's key is made from. A changed version in `pom.properties` must change it, which shows that the function covers that file.
A jar that is written again with the same bytes must have the same bundle key. The comparison of what `explain` says stays.

**The bound of 2,000 bytes is back,** on all of an edit's upload but the caller's environment. That came into the bundle later, and is as large as the tester's shell makes it: 4,920 bytes of 6,169 here, which leaves 1,249. The relative bound would have let the rest grow unnoticed.

**Cost.** None. The product needed no fix.
