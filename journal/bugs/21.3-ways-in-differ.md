# One way into a user's code missed a rule that the others kept

**Found by** a tester, which was a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| `map` skipped the default `apply` of a sub-interface, with its `catch`. | Any lambda at a `map` got a variant that defers its call. | Only one that stands for the very method that is called (`Lambda.implementsMethod`). |
| `contain` skipped a default `get`, and so did a client. | Each called the lambda's method directly. | Refused. The interface's code would need the lambda itself, which is no value. |
| A contained lambda of `main` got a copy of a constant: 8,876.71 for 9,000. | The search for constants did not begin at such lambdas. | It does (`ContainSites.lambdasIn`). The first version missed an interface that narrows the result of `get`, which another tester found. |
| A lambda that had filled a captured list overflowed, and the list was empty. | A harm came before the comparison of arguments. | They are compared after each harm but a crash. |

**One place.** On a worker, functions and the lambdas of `contain` and of clients already ran through `Body.run`, and `replay` and `inspect` through the same `Routine.runBody`. What differed was how a lambda was taken apart before that, in three places that see bytecode, a class and a serial form. They cannot share code, so one test holds them to the same rules.

**Cost.** A sub-interface's lambda in a `map` waits for its call on a thread.

**Tests.** `WaysInTest` crosses five ways, from `main` and from a function, with eight forms of lambda and eight rules, against plain Java. `ContainProofTest.aLambdaThatChangesWhatItHasCapturedIsRefusedWhateverEndsIt`.
