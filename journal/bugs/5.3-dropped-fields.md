# 5.3: Fields were dropped, and hooks and constructors run, with no check

**Found by** independent testers, which were models, at ca269c89. Our own journal had part of it as G22.

**How it showed.** A library's EUR arrived as USD, a Guava cache arrived empty, and a generator arrived at its seed. A lazy getter took a second seed from the caller's queue. A record's constructor
ran twice. Sixty lazily made months were not encoded in 40 seconds.

**Cause.** A library's transient, lazy and derived fields were left out by the shape of its code, and its serial hooks were trusted. The check of a lazy field ran the getter on a twin that shared the original's parts.

**Fix.** Every field is copied, unless it is declared as a cache, is on the write barrier's list, or is shown to come back.

- `readObject` is never run. `readResolve` and `writeReplace` are used where a trial gives back the very same object, and for Guava's immutable collections, Strata and Joda's immutable beans (`form/Remaking`).
- A filled lazy field is left out of a copy only if it and its owner are immutable, or it is a hash code. That the getter gives the same value now is not enough, since the copy might be changed before it asks.
- A function may still fill one. That is judged after the body, on a deep copy, and each verdict is kept for the walk (`form/Comparison`).
- A record's constructor runs only if it stores to its own fields alone, or if its arguments are immutable and it is seen to use no static state (`fields/Effects`).

To keep the listed libraries working, the old rules were run over every class of finmath, Strata, Commons Math, Guava and Joda-Time. They dropped about 90 fields that nothing declares. The caches among those went on the list.

**What failed.** The first landing refused too much, as three of the cases' controls showed: a function that fills a snapshot or a library's default, and an empty Guava cache. Those pass again. Views were first recognized only if they held nothing but their owner. Commons Collections wraps a view of the owner's map, so that counts too.

**Tests.** The first rows of `copies.txt`, and `GeneratedCopiesTest`. Before the fix the former did not end, in the row with sixty months.
Three older tests asserted the trust, and were changed. `NaturalTypesTest` now lists the two caches of its curve. `ObjectTest` expects the sum of a mutable array to travel. The view in `LibraryCollectionTest` is now iterable.

**Cost.** A mutable object has another key once a getter has filled one of its fields. A function that fills an unlisted library's cache is refused, unless a single getter owns the field or it is a plain view, and the error names the field to list.

**What that left.** A function may fill a lazy field of an argument, and the caller's object stays unfilled. That shows if the caller then changes an array that the getter reads, or an object that the getter made and the function returned.
A library's working field whose getter is called only by reflection is still taken for unseen.

A fix for the first was weighed and not built. The outcome would carry the fills, and the caller would set them. But a filled field of a mutable object is in the key, so the items of a `map` over one such object would get keys that depend on which item ended first, and one call could have two answers.
A refusal would have to come at the caller's later change, which nothing watches, or at every fill, which the manual allows.

A later look weighed refusing only the fills of an owner that can change. That is any object with an array, such as a curve that builds its spline on first use, so it would refuse common sound programs. No code was written.

**A second fix.** The caller's later change is now watched where it shows. A process keeps a copy of each changeable object that it passes with an empty lazy field to a function that can reach the getter (`form/UnfilledFields`).
A hook follows the getter's store, and refuses a value other than the one that the copy gives. Passing the object again makes the same check. A result that holds a mutable part of a new fill is refused too. No key or outcome changed.

Two faithful designs were weighed and not built. Running the getter in the caller would have `main` bootstrap a thousand curves one by one. Carrying the value would add a spline to every saved price.

**What failed.** The hook first took the field's name. The write barrier then no longer saw that the getter returns at once, and four tests of constants and `Ref`s failed. It now takes only the object.

**Tests.** Two in `CopiedValuesTest`. `GeneratedCopiesTest` changed an original after passing it, so it now takes its expected answers from a like object that was never passed.

**Cost.** Such an object is copied once, and each later call that is passed it takes two more digests of it. That was not timed. A function that can reach the getter but did not call it leads to a needless refusal.

**A second model then tried to break it,** with 34 small cases on beans, Guava, Commons Math and finmath. It found two faults, which each have a test in `CopiedValuesTest`.
A function could make an object, pass it on and return it, after which nobody watched it: the program printed 9.0 for Java's 1.0. The outcome now marks such an object, and its reader watches it in turn.
And a list could not grow behind a lazy `unmodifiableList`. A wrapper of a final field now counts as the same whenever it is made.

One needless refusal stays. Every function counts as able to call `toString` and `hashCode`, so a bean that caches one of those, and never empties the cache, may not change what it is made from between calls. Such a bean goes stale in plain Java once it is printed.

**A third fix** took the three cases that this left.

| Case | Now |
| --- | --- |
| A constant that is passed | Its objects are copied and watched like any others. They are gone through once, and again only if the constant's digest changes. |
| A constant that a function reads, or a getter that reads static state | No copy exists, but the write barrier knows which fields `main` has changed. The fill is refused if such a field holds the object or is read by the getter, and a function that `main` has called can read it. |
| A library's field that several methods use | It is watched too. Setters had ruled that out, so a second hook follows every other store to the field and ends the watch until the object is passed again. |
| A `Cluster` client that calls the getter itself | The call is refused while the field is empty and the object can change. |

The client's case has no exact check. After the call returns, no code of Knotwork's runs between the client's change and its getter, and up to then it is the same as a client that never changes the object.

| Option for the client | Verdict |
| --- | --- |
| Fill the field before the call | That is wrong whenever the function did not call the getter. |
| Check at `close` | The change may come later, or the wrong value may be printed already. |
| Have each outcome list its fills, and run those getters in the client | It is exact for a plain argument. But a constant, or what a `map` captures, is filled once for many calls, so each read would need a hook. The client would also bootstrap every curve again, one by one. |
| Refuse every such object | It stops the common client that only passes a curve with a lazy spline. |
| Refuse it if the client's own code can call the getter | Built. `reach/ClientCalls` follows calls from everywhere but the lambdas that are sent. A client that prices locally too is refused although it changes nothing, and is told to call the getter first. |

**Calls that others make for the client** were first left out, since counting them refuses sound clients. But a fix was possible, so the answer was still wrong. The JDK now counts as calling what overrides its methods, and a large library that the client uses as calling its own getters and public bean getters.
To spare the common class with a cloned array and a cached hash code, `FieldUse.holdsSealedCopy` finds private arrays that nothing can change. A class that keeps its caller's array is refused, even if nobody changes that.
A client whose own code calls methods by reflection counts as calling every getter.

**Wrong guess.** The test for constants first used a `Double` field behind a `double` getter. The barrier already refuses a function that fills such a field in a constant, so only getters that it accepts are watched there.

**Tests.** Four in `UnlikeCopiesTest`. `GeneratedCopiesTest` passed an object, returned it and then changed the returned copy, which is now rightly refused for a library's field. It returns the object first.

**An independent check** passed 19 of Strata's and Guava's values and seven of finmath's and Commons Math's from a client, and none was refused. But the textbook immutable class was, with `unmodifiableList(new ArrayList<>(given))` and a cached hash code.
Such a view now counts as sealed if its elements cannot change. The search for a copy also looked only at the instruction before the store, so it took `shares ? given : given.clone()` for one. `Producers` now follows every branch.
