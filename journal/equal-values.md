# `==` on equal values is an error

**Problem.** Records, strings, boxes and dates travel without their identity, and equal ones may be merged. [An earlier fix](bugs/12.5-compared-by-identity.md) keeps the identity of a class that is compared by its own type. It left out comparisons of `Object`s, strings that are not interned, the JDK's values, and every program with a first answer.

**Decision.** A hook comes before each `==` in the authors' code (`weave/IdentityChecks`, `form/EqualValues`). It throws if one operand could be a copy of the other, and their identity does not travel. No encoded byte changes.

| Option | Verdict |
| --- | --- |
| Refuse only two distinct objects | Merged twins and shared results are one object here, and two in plain Java. |
| Refuse only values that have crossed a call | Nothing marks them. To judge by the classes that a process has decoded would make the error depend on a worker's earlier calls. |
| Ask the program's `equals` | It may call the helper that is being checked, or fetch a `Ref`. The parts are compared instead. |
| Spare `a == b \|\| a.equals(b)` outside `equals` | It is a guess at intent. `Objects.equals` is the remedy. |

A comparison with what was just read from a static field is spared if it is true, since no copy is ever that very object. That keeps `best == NONE` working.

Inside an `equals`, `==` is taken for a shortcut, unless it is all that the method does with a field. `id == that.id` on two strings is therefore checked, also through accessors. The first version spared all of `equals`, and a tester, which was a model, got a wrong answer from it. So is a comparison of two local variables that `equals` never reads again. We tried that rule in its helpers too. It refused a sound one of an existing test, which is only a quick look before a fuller comparison, so a helper is still taken for a shortcut.

**Tests.** `EqualValuesTest`.

**Cost.** A sound comparison of two equal local values is refused too. Each `==` of two objects of one class, other than an enum, takes a look-up. It was not timed.

## What has no fix

Equal arguments must be one call, so a library that compares equal values by identity can tell a copy from its original. `KnownCopyBugsTest` shows it with an `IdentityHashMap`.

We looked for a fix in two ways. Neither was built.

| Attempt | Why it fails |
| --- | --- |
| Put the same hook in libraries | They use `==` as a shortcut outside `equals`. Guava's `Objects.equal` is `a == b \|\| a.equals(b)`, so each look-up that finds its key would be refused. And the JDK's `IdentityHashMap` is not woven. To hook it would refuse the serializers that use one only to find cycles. |
| Keep the identity of all the authors' classes in a program that makes an `IdentityHashMap` | It has the next row's cost for a sound memo, and helps neither a library nor a program with a first answer. |
| Keep every value's identity | The key would show which equal parts are one object, so equal arguments would be several calls, and first answers would lose their keys. A version that kept it for all the authors' classes made [300 calls take 38 s for 1.7 s](bugs/12.5-compared-by-identity.md). |

A `Cluster` client's own process is not woven, so its `==` on a result is not checked either.
