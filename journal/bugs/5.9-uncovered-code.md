# 5.9: a function runs code that its identity does not cover

**Who found it.** Independent testers, which were models, at ca269c89: `values/library-lambda`, `hidden-code`, `library-plugin`, `class-in-view`, `package-annotation`,
`stale-bundle`, `annotation-removed` and `reports/added-calendar`. Our own journal had foreseen part of it (G23).

**How it showed.** After an edit, the old result was served: 10.0 for 9.86 when a small library's day count changed, and 300 for 600 when a plug-in did.

**Cause.** An identity is what a search through bytecode finds, and nothing checked the search but a guard on libraries' direct look-ups by name. It missed a library's lambdas in
arguments, views of the program's own maps, an outer class's type arguments, a record with a component named `main`, a class that a library had cached, a class's neighbours, bundles
reached through a subclass's name, and providers that the JDK loads. It also left out `@Cache` and a callee's `acceptFirstAnswer`.

**Fix.** There are two parts.

1. On a worker, each method of the program and of its small libraries begins with `CodeCheck.entering`, which looks the method up in a table of what the running function covers.
   If it is absent, the call is refused, even if it catches the error, and nothing is saved. How the code got there no longer matters.
2. The search covers the ways above, so that those programs run. Annotations and constants are data, which no check at a method's entry can see, so those of an exposed class's
   outer classes, members, permitted subclasses and packages are hashed (`Outline`). A caller that uses a library also covers what its callees can be given.

A function that accepts its first answer keeps the old search (`Reach.isFrozen`), so its keys stay. Where that search is too narrow, its saved answers are still served and a new call is refused.

**Tests.** `MutationTest` has two more programs, with 14 functions, whose libraries are edited too. It now also runs every function of all four programs as a worker would, and demands
that exactly the three are refused whose code no search can find. `IdentityTest` has the withdrawn promises and the provider.
With the new rules and the check turned off, both new programs got an old answer, and those tests of `IdentityTest` failed.

**What was tried or rejected.**

| Idea | Why not |
| --- | --- |
| Count all of the program's code for any function that calls a reflective library | Every edit would rerun all of a Strata model. |
| Check only where classes are looked up | That was the old guard. A cache, a method reference or the JDK gets round it. |
| Expose an outer class whole | It is usually the class with `main` and every function. |
| Fill the table lazily | The slow path would be in the JIT's profile, and so in every compiled loop. |

A wrong guess on the way: the new test program reused no result at all, which looked like a widening that had gone too far. The test had put its library in a new folder each time,
and the manifest that names the folder counts as a resource.

**Cost.** Each method entry has a few more loads and a branch, and up to 9 more bytes. That was not timed.
Over all the edits to `MutationTest`'s two older programs, the reruns are the same as before: 301 identities and 1,134 reuses for the plain one, and 160 and 323 for the one with
Jackson, Guava and Commons Lang. An edit to the Strata model's `main` still reruns nothing.

These edits rerun more than they did:

- A function with a collection parameter reruns after an edit to any library, also a small one, or to one of the program's own collections.
- One with a parameter that can hold anything, or that is a small library's interface, counts as calling a library if the program has any.
- One that calls a library reruns after an edit to a field, an initializer or an annotation of a class around or inside one that the library can get at.

**Pools' threads.** At first such a thread could run whatever any function on its worker covered, so one function's reach hid a hole in another's.
Now the patched JDK carries the covered set from the maker of a task to its runner (`TaskOwners`): in a field of each `ForkJoinTask`, which covers parallel streams and futures' callbacks, in a weak table for executors and timers, and to a thread as it starts.
Wrapping an executor's tasks was rejected, since `getQueue` and a priority queue would see the wrappers. Demanding that every running function cover the method would refuse any two parallel streams at once.
A thread that an initializer started has no owner, and keeps the old rule. One that a function starts, and that serves other functions through a queue of its own in a `@Cache` field, is now refused their code if the tasks are plain `Runnable`s.
At first that held for futures too, and a second model broke it with Guava's sequential executor in a `@Cache` field: one task of the JDK's ran two functions' `supplyAsync`.
So a `FutureTask`, and the tasks of `supplyAsync` and `runAsync`, now carry their owner wherever they are run. That program was refused before and runs now.
`aThreadThatOneFunctionStartedMayRunTheFuturesOfAnother` has a queue of its own in place of Guava's, but it passed without the fix too, for a reason that was not found.

**Reflection that runs nothing.** A library that went from an exposed class to its sibling, and read an annotation, was not seen. `Class`'s methods that read members, annotations and supertypes now ask `ReflectionCheck`,
which refuses if a library asks about a class that the function does not cover. An outline also takes in its class's supertypes, for inherited annotations.
Outlining siblings instead would rerun every function of a one-file program after an edit to any record.
The first version took the barrier's own reflection for Guava's, since the barrier lies in `java.base`. `HelperThreadsTest` showed that.

`UncoveredCodeTest` has both. Without the two patches of the JDK its calls succeeded and were saved. A call's own thread pays nothing more at a method's entry. Each task pays a few loads and stores, or a table entry. That was not timed.

Both checks see only what runs. What a library has cached has [a check of its own](reflection-kept-by-library.md).
Classes older than Java 5, and methods within 35 bytes of the JVM's limit, have no check.

**A class inside a view.** A library that only read the annotation of a `Class` that came in an unmodifiable list still got a stale result, since no method ran. The manual allows only the JDK's and
libraries' classes as values, and a plain list was refused. A view let any through, for the sake of a checked collection's element type. Now only that field may hold one of the program's, except in the keys of first
answers. `ViewTest.aViewBringsNoClassOfTheProgramsButThatOfItsElements` failed before, with no error thrown. Covering every class for a parameter of type `Class` was rejected, because an `Object` can bring one too.

**A bug that the check caused.** After a deadlock of initializers, a new worker runs them first, for no call, and the check refused them. `InitializerDeadlockTest` and `InitializerCycleTest` showed it in the first whole run of the tests.
That work is now exempt, like the copying of a value, and so is whatever runs before any function has begun.

The control of the tester's `library-plugin` is now refused by the barrier, for its made-up library's unlisted cache. With that field listed, the case and its control are both right. Nobody else has checked that variant.
