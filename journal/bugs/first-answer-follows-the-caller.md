# A first answer depended on how its program was started

**Found by** an independent tester (a model), as three finds in [the lasting key](edit-loses-first-answer.md). Release 0.1.0 has the same causes.

**How it showed.** A function with `acceptFirstAnswer` parses a file with Guava, and reads 4.25. The file changes. It then reads 9.99, without a word, in each of these cases.

| Case | Cause |
| --- | --- |
| The manifest names another `Main-Class`, or a `Cluster` client calls it, which has none. | A library may load any class that the program names, so the identity covers those. Only the main class was left out. |
| One letter changes in a label that a client prints. | The compiler puts the name of a class with a serializable lambda in a string, and every lambda for a `Cluster` is serializable. |
| A `Cluster` client asks for what `call` had saved, or has its jars in another order. | The client's jar holds a `META-INF/LICENSE` of one of its libraries, which counted as a resource. The resources counted in the order of their jars. |

**Fix.** The lasting identity leaves out every class that has a `main`, the strings that only `$deserializeLambda$` has, and licences. It takes resources in order of name. The released identities cannot change, so I left the stray file in the client's jar.
An edit must still not be missed, so a library that loads such a class by name for a first answer is refused, unless the function names it.

**Tests.** `LibraryIdentityTest.aFirstAnswerOutlastsTheWayThatItsProgramIsStarted` and `aLibraryCannotLoadForAFirstAnswerWhatItOutlasts`. Both failed without the fix.

**Cost.** That refusal is new for a plug-in with a `main` method. Ordinary functions keep the old rule, so after an edit to a client's class those that call a large library run again, and `run` and `Cluster` do not share their results.
Two kinds of caller that each got an answer from release 0.1.0 keep their own.
