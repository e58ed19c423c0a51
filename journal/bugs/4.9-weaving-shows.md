# 4.9: a program could see the weaving

**Found by** independent testers, which were models, at ca269c89: `reports/added-methods`, `serial-version`, `null-message` and `large-method`.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `getDeclaredMethods` listed each function twice, and `knotwork$write0` in any bean. A loop that invoked each method ended in a saved exception. | The weaver adds a body for each function, variants of lambdas, and a check for each field. | The patched JDK passes the JVM's list through `AsCompiled`, which asks the program's loader for each method as it was compiled. So no list of name patterns has to follow the weaver. The field checks are also hidden in the JDK's own classes. |
| An object that plain Java had serialized gave an `InvalidClassException`. | A `synchronized` function's stub has no monitor, and the default `serialVersionUID` covers modifiers. | The same filter gives each method its `synchronized` back. |
| A `NullPointerException` said `because "map" is null`. | Calls of locks, thread-locals and a map's `compute` family were moved into hooks. | A call that returns an object stays in its place, with the hooks around it. Before any other, the call itself is made if its object is null (`SameMessages`). |
| A method of 7,000 array stores was refused. | Only an initializer had a cheaper form of the write checks. | Any method that turns out too large is woven again, with each object checked where the method gets it (`CrowdedChecks`). The error for what is still too large has no cause that a client cannot load. |

**More of the same kind.** The last call of a `map`'s lambda said `Cannot invoke "Object.getClass()"` for a null object. A `ClassCastException` named Knotwork's loader with its hash code, which
also differed from run to run. It now says `'app'`.

**A wrong first plan.** A test for null before every hook would have passed the case. But the JVM also names the call that *gave* a null, so `local.get().length()` would still have said
`the return value of "Hooks.get"`. That is why those calls stay in place. Their handler must then come before the method's own in the exception table.

**Tests.** All four of `UnseenWeavingTest` failed before: two printed other text than plain Java, and two ended in "Cannot prepare Main$Table". One checks that a huge method's writes to static state are still refused.

**Cost.** About 15 bytes of code at each such call, which was not timed. The first reflection on a class reads its class file. In a huge method, an object is checked even if the store into it is skipped, and a listed cache that it fills is refused.

**Still open.** A method can still outgrow 64 KB if it is full of stores to different static fields, of writes to as many different objects, or of hooked calls. That is an explicit error, which `KnownEditBugsTest` shows: 4,000 calls of `merge` grow to 112,001 bytes.
A stack trace still shows a frame of `Hooks` under a lock's call, and an unbound reference such as `Lock::lock` has a message for a null where plain Java has none.
A tester, which was a model, found that the message for a null from `ScopedValue.where(..).call(..)` named `Hooks.call`. That is fixed: the hook now only adds to the bindings, and the call stays in its place, with no frame of ours. Its test in `KnownEditBugsTest` was an expected failure.
