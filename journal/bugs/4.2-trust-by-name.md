# 4.2 A library's writes were trusted by their names and shapes

**Found by** independent testers, which were models, at ca269c89 (`programs/library-class-named-pool`, `in-house-library` and `static-filled-by-library`), and by our own journal (G1 to G4 and G16).

**How it showed.** A library's `MortgagePool` paid 600 twice out of 1,000, and the same class was refused as `MortgageBook`. The firm's own jar kept its first caller's settings.
A call that was refused left its earlier writes on the worker. All these answers were saved.

**Cause.** The barrier guessed. A write passed if a word such as "cache" or "pool" was in a name, if the method was not named like a command, if it held a lock, if a counter lay deep enough,
or if any library's initializer was running. [The barrier's entry](../write-barrier.md) says that a list of fields would not converge. It was the guesses that did not: each of four batches found a wrong one.

**Fix.** The guesses are deleted. A write to shared state now needs one of these:

- The program vouches for the field, with `@Cache` or in `META-INF/knotwork/caches`.
- The field is in `trusted-jdk.txt` or `trusted-libraries.txt`, by its full name and with a reason. `Trust` says what each kind of entry permits. What a listed cache holds is still watched, and a listed setter, such as Joda's `setDefault`, is still a change.
- It is the lazy constant that the manual allows in any code. That is now proved from the getter's control flow: only that getter sees the private field, it has no parameters, it stores only where the field is empty, and it returns at once.
- A library stores the value that is already there.

An unknown library so gets the program's rules. Its first write is stopped before it happens, which also ends G4, and G16 for any library that is not listed.

**One error for all the fields.** After such a refusal, `FieldSurvey` runs the call again in a throwaway copy of the program, with its callees in place and its writes let through, for at most 20 seconds.
The error then lists every field that was written. Letting the first run go on would have shown its writes to the calls beside it. `SharedWritesTest` checks the list, and that later calls see none of those writes.
A function that `main` may not call because a library's unlisted cache changed in `main` is still told of one field at a time.

**How the list was made.** The four batches' programs were not kept, so we wrote 22 new probes on the libraries that they and the tests name, with objects in static fields. A `Survey` let each write through and noted its field.
The first pass met about 290 fields. Scans of the jars added their siblings, such as Guava's `@LazyInit` fields and Jackson's dynamic serializers. With those listed, a second pass met six more.
The entries and their reasons are model-written. We read the source for the doubtful ones, and judged the rest from the field and the method that writes it. Strata's `basics` had no source at hand.

| What the probes showed | What we did |
| --- | --- |
| Commons Math's `getL` assigns its matrix and then fills it, so a plain lazy entry refused the filling. Another thread could also see it half filled. | Those methods are listed as questions, and are made synchronized. |
| Jackson finishes a serializer after it has entered the cache. | Its serializers count as parts of a cache, but only while they are reached through one. |
| EJML notes its operands' type in the matrix before each operation. | A lazy field may not take a second, different constant of an enum. |
| OpenCSV registers BeanUtils's global converters again for each field. | That one constructor is trusted. It is a real change, which a program that also uses BeanUtils's defaults could see. |
| A static Vavr `Stream` that is still being generated steps an iterator. | It is refused. |

**Tests.** `BarrierTest.nothingIsTrustedForItsNameOrShape` and `whatMainChangesIsTracedToEveryFieldThatReachesIt` fail on the old barrier. Four probes of `Sound` asserted the old trust in a made-up library, and now assert a refusal.

**Cost.** A library that is not on the list and keeps a cache is refused until the program lists its fields. So is a corner of a listed library that no probe reached, or a version that renames a field.
The time that the checks take was not measured.

**Still trusted by package.** The loggers, and the parts of Caffeine's, Guava's and Jackson's caches inside those caches. Some of the JDK's types are listed with their subtypes in the JDK.

**Several controls now fail.** Those of G2, G3, G6 and G7 in `known/`, and probably that of G5, have an unknown library make a write that happens to be harmless, and demand an answer. The new rule refuses that write by design. They are unchanged, and need a second opinion.

**A fault that the probes found on a cluster.** Tablesaw failed or hung in some runs, when its copy of the program was spoiled during its initializer. A spoiled copy was unloaded at once, which ended the threads that the
initializer was waiting for, and an initializer cannot be stopped. The copy now stays until its initializers have ended. `SpoiledInitializerTest` fails without that. We first suspected a write on ClassGraph's threads, but a dozen surveys met none.
