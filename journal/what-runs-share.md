# What runs may share on a worker

**Problem.** A worker keeps one loaded copy of a program for all runs, so that the second run is warm. A tester, which was a model, showed seven ways in which one run's state reached the next. [The bug's entry](bugs/21.4-state-crosses-runs.md) has each. Two of them were Strata's tables, which we had trusted by name for the second time.

| Option | Verdict |
| --- | --- |
| A copy for each run, always | A cold run of examples/swaps takes 2.2 times a warm one ([measured earlier](lasting-libraries.md#measured)). It also mends too little, as below. |
| Retire a copy at its first write to a listed cache | Every program with Strata, Jackson or Joda-Time writes to one, so this is the first option again. |
| **Refuse the write, or the read, that makes state depend on who came first** | Chosen. The copy is then as its initializers left it, but for caches that nothing can show. |

**Why a fresh copy is not enough.** Say that one call registers a name, and a later call of the same run looks for it. Plain Java finds it. On a cluster the second call may run on another worker, and its result is then saved under its arguments alone, for every later run. So state that an answer can show is wrong within one run, whichever copy it is in. Only a cache that the program vouches for is right in a run, and for those there already is a copy for each.

## Strata's tables

`Country.of` and `AttributeType.registerInstance` add entries that `getAvailableCountries`, `of` and `normalized` can show. The list now says so (`chooser`, `shows`), and such a write is a change of static state in a program whose own code names a method that shows it.

- To refuse every `registerInstance` would stop the usual constant in a class initializer, in programs that never look a name up.
- To refuse every `getAvailableCountries` would stop a program that only lists the ISO codes. That method loads them on first use, so it now runs with the class's initializer, and `Country.of("BR")` then writes nothing.
- A client has no barrier, and its table also holds names that were merely looked up. `StrataTables` picks out the registered ones.

What is left: a name that only a library looks up, as Strata's CSV loaders do, or that is looked up by reflection.

## Scoped values in initializers

An initializer that reads what its caller has bound is refused, even in a run where every call binds the same value. We looked for a way to run that case.

| Option | Why not |
| --- | --- |
| Give the run a copy of its own | Two calls that bind 2 and 4 on two workers each get their own number, where plain Java gives both the first. |
| Put the value in each result's footnote, and refuse results that disagree | A call that finds the class initialized by an item out of turn agrees with that item, and both are wrong. So each such call needs a new copy of the program. |

A worker cannot know what the run's other calls bind, so it has no right answer to give. An initializer may still read a value that it has bound itself, or that is unbound. In the second case a later binding is refused, unless the reader is on the stack or declares the value, since in a process of its own that binding might have come first.

## Libraries that native code opens

The system does not say who called `dlopen`. If a program's library can call it, each result lists every library that the worker has gained since it first met such a program, outside `/lib` and `/usr/lib`. The worker compares one line of `/proc/self/status` for each result, and reads its maps only if that has changed.
Another program's plug-in can thus be listed needlessly. One that is closed again before the call ends is missed.
