# Libraries that outlive an edit

**This was built, met its goal, gave wrong answers, and was undone.** It is commit 65d8c6d9, and 421fc647 reverts it. A narrower form is `listed-libraries.patch` of commit b075b937. An edit still takes about twice a warm run.

**Problem.** After an edit, examples/swaps took 1.6 to 2 times as long as a warm run. One loader held the program and its libraries, so a worker loaded, initialized and compiled Strata again for
a change of one string. A program with a `@Cache` field paid that at every run. The floor is a warm run, and the weaving and analysis of about ten classes.

## Options

| Option | Verdict |
| --- | --- |
| Redefine the edited classes in place | It needs an agent, changes only bodies, and runs no initializer again. |
| Keep one loader, and let the next version take its library classes from that | A library that asks its own loader for a name would get the old class, and the JVM answers without asking us. |
| One loader of libraries that many programs use at once | A library's class could not say which program it works for. The barrier, the stamps and the dispatcher all ask it. |
| Two loaders, with `Class.getClassLoader` patched to hide the second | The JDK would define proxies for a library's interfaces in the wrong loader. |
| Two loaders, where the libraries' serves one copy at a time | Built. The others were not. |

In that design a `LibraryLoader` defines the opaque libraries, which have no entry checks and name none of the program's classes. It asks its present copy for everything else. A new copy takes it from an idle one, which is then unloaded.
A program that suits this has two loaders in every copy, so that nothing it can see depends on whether it is the first.

A program that has twice lost its libraries and come back takes no more, so two that take turns both end up warm.

## What we foresaw

The barrier already lets nobody write to a library's static state, except its own initializers and the caches that we list. That leaves what those can depend on.

| Way in | What stops it |
| --- | --- |
| Resources, other libraries and the environment | They must be equal. The caller's jar and command may differ unless they were read. |
| A setting that an initializer has read | The next copy's stamps begin with it. Otherwise its results would be served under another locale. |
| A class of the program, found by name | That ties the libraries to their copy. |
| The same through the JDK, as a provider or a resource bundle | So does any reflection by a library on such a class. The JVM does not tell a loader of a second lookup, so loaders cannot see this. |
| A class that was looked for in vain | The next version must lack it too. |
| The files of the program's classes, as in a scan | It ties them. |
| An object or a class in a cache, a logger or working space | `LibraryStatics` searches all static state before the libraries pass. |
| A library's Guava cache, filled by the program's loader | Any use of one ties them. |
| A property, a default, a provider, a driver, native code, a generated class | Every report from the JDK ties them unless `Traces` lists it as a read. So a new kind is safe until it is listed. |
| A logger that the program configures | Any call that looks like that ties them. Otherwise each edit would add one more appender. |
| A stopped call, a failed initializer, a live thread | Such a copy leaves nothing. Its runs must also have been still at two looks. |

Programs with a first answer or a list of caches keep one loader. A first answer's stamp rests on which initializer read what, and a mistake there could not be computed again.

## Measured

These are seconds for 5,000 valuations of examples/swaps, with one worker on three cores of a busy machine. Each edit was followed by a run on other trades. Both builds printed the same totals.

| | After an edit | The warm runs around them | The worker's CPU after an edit | The same, warm |
| --- | --- | --- | --- | --- |
| One loader | 4.60, 5.42 | 2.21, 2.10, 2.38 | 7.9, 9.0 | 3.3 to 3.6 |
| Libraries kept | 2.27, 2.43, 2.39 | 2.41, 1.95, 1.42, 2.03 | 3.0, 3.2, 3.0 | 2.0 to 3.7 |

That is 2.2 times a warm run, and then 1.2. Each row is one cluster. No other model was timed, and no quiet machine.

## What we missed

A tester, which was a model, read the change and then showed ten wrong answers on a cluster. All ten were right before it. The whole suite had found none.

| Case | When it showed | Cause |
| --- | --- | --- |
| A library makes a proxy of the program's package-private interface, in its own loader | The first run | Two loaders |
| It makes one of its own, in the context loader | The first run | The same |
| It makes a lambda from `privateLookupIn` of the program's class | The first run | The two loaders have two modules. |
| It compares an object's loader with its own | The first run, with no error | Two loaders |
| Strata's `AttributeType.registerInstance` | After an edit | We list that cache as following from its keys, but the program can choose an entry. |
| Strata's `Country.getAvailableCountries` | After an edit | It shows a listed cache's entries. |
| A library has looked for a class file, which the edit adds in a new package | After an edit | Only classes were remembered as absent, and not their files. |
| A library's initializer reads a scoped value | After an edit | We had taken initializers to have no input from their caller. |
| A cycle of initializers that no check sees is entered at its other end | After an edit | The same |
| The first version has closed a library's static executor | After an edit | The barrier does not watch executors. |

We had thought of the first four, and let them pass because application servers have two loaders too. That was the mistake: the promise is plain Java's answer, and no tie can mend a first run.
The others share a cause. The barrier's rules were written for runs of one program, where such state is at least the same code's. `LibrariesOfVersionsTest` has seven of the ten, for any later try.

## The narrower form

That patch keeps libraries only if every large one is on a shipped list, and if the program's own code names nothing that could tell two loaders apart, or choose or show a cache's entries.
It remembers absent class files, and also serves a jar that has its libraries inside. Its own cluster tests pass, with three of the ten cases among them. Nobody has tried to break it, and the list rests on our
knowledge of those libraries, with no audit of their source. That audit is what a second try needs first. Two of the ten cases were in Strata, which would head the list.

## Three wrong guesses

The first build passed no libraries at all, for three reasons in turn.

- We had taken the environment for the same across an edit. It holds the size and the time of the caller's jars.
- Knotwork reads the program's class files through its loader, to lay out values, and that counted as a scan.
- A run stays open for 5 s after its client has gone. So the second edit found the first version idle, and the first edit found nothing.

A heap dump then showed all four versions still loaded. The JDK's thread for delays had kept the first program's loader as its context, as it always had, and each copy now pointed to its heir.

## What is left

- In either form, a library that has reflected on the program's classes is loaded again, so a program that maps its records with Jackson would gain nothing.
- A new worker would be as cold as before, and so would an edit while the earlier version's run is open.
