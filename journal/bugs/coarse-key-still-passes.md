# A cache key that is computed with loss still passes

**Found by** a tester (a model) who was set on the fix of [4.3](4.3-trusted-cache.md). Commit ca269c89 has it too.

**How it shows.** `cache.get(days / 30, () -> days * 1.0)` gives a later run the value of an earlier one, with no error. So does a value that reaches the loader through a list.

**Cause.** A search of the calling method's bytecode took a key that is computed from a parameter to hold all of that parameter. The same search [refused sound keys](whole-cache-key-refused.md), and
[missed other ways of storing](cache-stores-unseen.md). It had been mended once already, so it is deleted.

**Fix.** The cache's own methods now call `SharedCaches`. Beside each entry lies a hash of the loader's class and of all that it captured. A call gets another's entry only if its own loader has that hash.
Otherwise the entry is taken out under a lock for that key, the library loads it again, and the call is refused if the two values visibly differ. A look-up has no loader to compare, so it finds only the call's own entries and an initializer's.
A call's answer is therefore the one that a fresh JVM would give it, or an error.

**What failed.** Caffeine 3.3 has another `getAllPresent` than the version whose source we read, and only the test showed that. Refusing every differing value also refused a call that had invalidated the key first.
We rejected running the loader on spoiled copies of its captured objects to learn what it reads, since user code would run on nonsense.

**Tests.** `BarrierTest.aCallGetsFromASharedCacheOnlyWhatItWouldComputeItself` printed `[1, 1, 1, 1]` for the lossy key, `[1.0, 1.0]` for the list, and `[1, 1, 1, 1, 1]` for `get` and `put`, before the fix. `SharedCachesTest` runs on a cluster.
Two probes of `Unsound` expected a refusal of a single call with a coarse key, which now gets its right answer. They are replaced by those probes of two calls. `Sound.caffeine` now misses its key before it puts it.

**Cost.** A call's first use of a key hashes what the loader captured. A loader that captures more than its key, a bulk load, an asynchronous cache and the `getIfPresent` idiom all compute again in each call, and loads of one key take turns. The time was not measured.

## The second fix

**What was left.** In plain Java the second of two calls with one coarse key gets the first one's value. Here it got its own if they ran on different workers, or if the values differed only where [the comparison](cache-values-compared-wrongly.md) does not look.

| Option | Verdict |
| --- | --- |
| Results carry the entries that they used, or the cluster keeps each key's first digest. | Not built. It changes stored data, and still needs a comparison of values, which is a guess. |
| Refuse each loader that captures more than its key, and each `put`. | Not built. It refuses `get(p.currency(), () -> rate(p.currency()))` and the usual check and `put`. Comparing captured values with the key also passes `a + "" + b`. |
| Prove from the bytecode that the key holds what the loader reads, and refuse the rest. | Chosen, since its verdict is the same on every worker and at the first call. |

**Fix.** `guard/caches` turns a method into expressions. A key holds itself, and the parts of a record, a list or a text with separators. Whatever else a loader takes from its method must be used only inside such an expression.
The first search failed because it asked which *parameters* a key came from. This one asks which *expressions* it keeps, so `days / 30` does not hold `days`. A key whose class is not of a listed library is refused if its `equals` leaves out a field.
The check at run time stays behind it, since the proof takes one expression to give one value, and sees a change between the key and the loader only if the same method makes it by a setter or an assignment.
A key that joins strings is refused if it can be read in two ways, as "a:b:c" can.

**Tests.** `CacheSitesTest` has 13 sound stores and 17 faulty ones. The known bug's test printed "1 2" before, and nothing after. `SharedCachesTest.aKeyThatIsComputedWithLossIsRefused` now expects the first call to be refused.
`ordinaryUsesGivePlainJavasAnswers` had five loaders in one cache, which [is refused now](cache-misses-judged-wrongly.md), so each has a cache of its own.

**Cost.** A sound key that a helper method or `String.format` makes is refused, as is `get(trade.id(), () -> price(trade))`. Each load walks the stack once, and the first one reads the authors' classes. Hits pay nothing. The time was not measured.

## What a review of that fix found

A second model read the proof, and ran 44 small uses of caches on a cluster beside plain Java.

| Passed silently | Fix |
| --- | --- |
| A helper, a callback or a collection's method changed an object between the key and the loader, or the key's own helper stepped it. | The proof took two evaluations with one text for one value, and looked for setters by their shape. `Changes` now asks whether either evaluation writes, or reads what anything in between may write. It follows calls into their bodies and the authors' overrides. That replaced two lists of names. |
| In a loop, a variable was assigned between two readings that had the same possible sources. | Its term also counts the assignments that have been passed. |
| A second field got the cache from a getter, or both got it from one `build()`. A field of type `Cache` hid a built-in loader. | `CacheFields` wants a field's value to come from `build()`, at once or through factories, and to go to no other field. |
| An interner, or a memoized function of Vavr or Commons Lang, took a key whose `equals` leaves out a field. | They are listed as `keyed`, and get the check of keys that caches have. An interner pays only when it misses. |

Some sound idioms had been refused, and now pass: a plain getter for the cache, a loader in a field of the cache's owner, a key from a helper or from `String.format` with `%s` and `%d`,
a key such as `base + quote` whose loader reads only the whole, and a key in a variable whose source is changed later.

Hashing what a loader captures, before and after it runs, was considered for the first row. It cannot see a change that came before the load, and would refuse lazy fields.

**Still refused, though they may be sound:** `get(trade.id(), () -> price(trade))`, a cache behind a supplier or in a closure, and `Rates::load` beside `key -> load(key)`. Each error names `@Cache`.
**Still assumed:** the getters of the JDK, Guava's collections, Joda and Strata only read, and so does a library's override of a concrete method that only reads. The check at run time stands behind that.

**Tests.** `CacheSitesTest` has 20 more stores. `KeptValuesIT.anInternerMayHoldOnlyWhatIsTheSameInEveryProcess` has the interner. The two memoized functions were tried with Vavr 0.10.4 and Commons Lang 3.17, and have no test.
