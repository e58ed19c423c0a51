# 6.3 A client's static state was compared by a summary

**Found by** independent testers, which were models, at ca269c89, and by our own journal (G11).

**How it showed.** A client changed a `Pattern`'s flags, a `TreeMap`'s comparator, a lambda in a map or a library's setting, and the worker
answered with the initial state. Taking the fingerprint also initialized classes early, and 9,000 fields made a name that fitted no message, so the call hung.

**Cause.** The fingerprint summed up the JDK's objects by `toString`, mixed for six rounds, skipped final numbers, and passed what it could not read.
Which of a library's fields counted was guessed from methods' names and from whether a result was used.

**Fix.** The five classes that guessed are gone. Every static field that the function can reach counts, in libraries too, once the client has initialized
its class. `Fingerprint` is SHA-256 over a whole walk, with sharing. The JDK's values go through the value encoder, lambdas count by their target and captures, and other objects by
every field that the barrier's list does not exempt. What cannot be read is refused. A name holds 512 digests and one for the rest.

**Tests.** The last 16 lines of `statics.txt` in `SharedStateTest`, as a client, and `LibraryFingerprintTest`.

**Wrong guesses.**
- The plan was the encoder alone. It refuses patterns, formatters, loggers and the authors' lambdas, which are the commonest constants, so nearly every program would have been refused.
- Hash tables cannot count in their order: `new HashMap<>(Map.of(...))` has another order within a bucket in each JVM. They count by sorted entries and the table's size.
- Jackson seeds its name tables from the clock, and Commons Math gives each distribution a generator, which finmath holds in a constant. `Exempt` lists those fields, and others of Jackson and Guava that trying them showed.
- Joda-Time keeps its default zone in a cache that has a setter. Such a field counts only if the authors' code calls the setter.
- A fingerprint grows as classes are initialized, which `Cluster.map` took for a change. It now has a worker compare the new fields.
- Two rows of `LibraryFingerprintTest` expected an unknown library's unlisted cache to pass. They now expect a change, as under `run`, and each has a new row that must pass.
- A named module has no `sun.misc.Unsafe` unless it asks, and nothing else says whether a class is initialized. `PlainAccess` reads what is safe without it, and refuses the rest.

**Cost.** With Strata, on a machine with a load of 80 on 32 cores, a lambda's first call took 17 s, since client and worker each read the library, and the next took 83 ms. Under more load they took 32 s and 3 s. The old code was not measured.
A client that reads a static field now gets the JVM's warning about `Unsafe`. A library that keeps an unlisted cache or seed in a field that the function can reach is refused.

**Open.** A large library's private fields are not compared if its code is reached only through an argument that is declared as a type of the JDK. A listed setter that only another library calls is missed. Only Strata, finmath, Jackson, Gson, Guava, Caffeine, Joda-Time, SnakeYAML and three of Apache Commons were tried in a client. Order within a bucket is not compared, nor is the order in which a method handle passes its arguments, what a `ClassValue` has kept, or a century of two-digit years that was moved within its usual year.

**Objects that were passed over.** A client got the worker's answer after it had changed a bound `MethodHandle`, a `DateTimeFormatter`'s texts, the start of a `SimpleDateFormat`'s century, a failed `Future`, a half-fed `MessageDigest`, a logging `Level` or an annotation.
It was refused needlessly for a formatter with `parseDefaulting`, whose text has an identity hash code, and for a `DecimalFormatSymbols` that had been hashed. All nine are lines of `statics.txt`, which failed, and `JdkContents` now reads them.
Needless refusals over code that never runs are in [their own entry](../unforeseen-reads.md).
