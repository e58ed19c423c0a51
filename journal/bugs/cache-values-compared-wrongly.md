# A cache's equal values were called different, and different ones equal

**Found by** a tester (a model) who was set on [the check of shared caches](coarse-key-still-passes.md), as `equal-values-called-different` and `different-values-called-equal`.

**How it showed.** The second call that cached a `NormalDistribution` or an `ObjectMapper` was told to put more in its key. With `Optional<Double>`, or a bean with no final fields, a coarse key gave 1.0 2.0 for 1.0 1.0.

**Cause.** `Likeness.differ` compared every final field outside the JDK, which includes libraries' seeds, and no other field.

**Fix.** It opens optionals and map entries, and compares the program's other fields unless the new value has them empty, since a shared value changes only by having an empty field filled.
Inside a library's object it skips those of libraries that have no `equals`, which is where generators and symbol tables lie.

**Tests.** In `BarrierTest`, before the fix, `valuesThatDiffer` printed `[ok, ok, ok, ok]` and `valuesThatDifferOnlyInSeeds` `[ok, refused, ok, refused, refused]`.
The known bug's test of a coarse key used a bean that is now refused, so its value now lies in an `AtomicInteger`, which is not compared.

**Open.** It is still a guess, but [a coarse key is now refused before it](coarse-key-still-passes.md). A program's own value that holds something unique, such as an identity hash, is refused. `KnownCacheBugsTest` shows the second.
