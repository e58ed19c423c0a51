# Some harmless edits replaced a first answer

**Found by** reading the code, during the fixes for [a list of caches](caches-list-loses-first-answers.md), [a fat jar](upgrade-fat-jar-loses-first-answers.md) and [constants' keys](constant-keys.md).

**How it showed.** A function with `acceptFirstAnswer` reads 4.25 from a file, which then changes. After any of these edits it reads 9.99, without a word.

| Edit | Cause |
| --- | --- |
| Another version in the jar's own `pom.xml` or manifest, if the function covers resources | Both count as resources, and only the digest of all resources was saved. |
| A codec for an unrelated type in `META-INF/services/dev.knotwork.Codec` | Every identity holds the listed codecs. |
| A field of the call's own argument in `META-INF/knotwork/caches` | The field leaves the argument's bytes, and so the key changes. |
| A new function that reads the static field which holds the argument, if the first-answer function calls another | The argument becomes a constant, and travels by name. |

**Fix.** Each earlier fix had added a way back to one earlier key, and a `pom.xml` has no way back. So a first answer now has one more key, the lasting one, which leaves all of this out (`Step`, `Relay`).

- Its identity has no list of caches, no file that describes a jar, and only the codecs whose types the function's values can hold (`ListedCodecs`).
- Its arguments count by their likeness, which a worker takes from its copy: all that code can see, with only the constants that this function can read.
- A result may hold an argument's object, by its number in the encoding. The likeness has other numbers, so such an outcome is decoded and encoded again on its way. Any other passes as bytes.

A call asks the released keys first, then the lasting one, and only then runs. The key that callers ask for is new too, and its step copies whatever it finds to the lasting key. That is how an answer of release 0.1.0 gets there.

**Rejected.**

| Way | Fault |
| --- | --- |
| Ask the lasting key first, which needs no copying step | Two versions of a jar may each have an answer from release 0.1.0. One would get the other's. |
| Only look at the released keys, and save under the lasting one | New answers would rest on today's encoding, which no fixture guards. |
| Leave out every codec | An edit of a codec that the result uses would misread the saved bytes. |
| Refuse when an older answer cannot be ruled out | See the proof below. It would refuse every new call on a cluster that has ever run release 0.1.0. |

**Two mistakes that were caught by reading.** The likeness began as the encoding that checks for changed arguments. That leaves out a memoized supplier's value, so two different arguments would have shared an answer. It also shared its `Pieces` with encodings that are sent.

**Tests.** `LastingAnswersTest` has the cases, which printed 9.99 as expected failures. `IdentityTest` says which codecs count.

**Cost.** A new first answer is saved three times in place of once, in three nested calls, and its arguments are decoded three times. A large value is stored once. A saved answer is served in one step as before, but for its first use after the upgrade.
A chain of first answers reaches the depth limit at a third of the length. A function that reads its own manifest keeps its answer when that changes.

**What no fix can reach.** An answer that an earlier build saved, and that no call has asked for since the upgrade, is lost by a new `pom.xml` or manifest. The cluster has only its key, a digest of the old files' bytes, and its value, which names neither the function nor the arguments.
So two clusters, one with such an answer and one with an answer of another function, look alike to any procedure that lacks the old bytes. Running the old jar once on the new release copies the answers that it asks for.

**What was left.** Listing a field of the call's own argument as a cache, if it was filled when the answer was saved. The worker's copy lacks what the field held, so only the caller could take the earlier key.

The caller could send the arguments a second time, as the program with no list would. That was put off at first: it would read and encode every listed cache at every call, and those are often large, shared between threads, or of types that cannot be passed.
An error in its place would have to refuse every new call with such an argument, for good, after an edit that Knotwork itself asks for.

**A second fix** does that, within a limit. For each listed field that the arguments have, the caller also encodes them as the program did before that entry was added, and sends this as [a detour](5.4-constants.md).
The released keys stay those of today's encoding, so an answer that was saved since the listing comes first. Only a call that has none looks up the detours, with queries that run no body, and what it finds is saved under all its own keys.
A cache that cannot be passed, or that another thread is changing, gives no detour. A saved result that holds an object from inside the cache gets an error that names the list.

`LastingAnswersTest.oneOutlivesTheListingOfCachesThatWereFilled` grew from the expected failure.

**Its cost.** Each such call encodes its listed caches about five times and sends them. Whenever they have changed, the call takes two steps on the cluster where a cache would have answered, and those are saved.

**What that left.** Arguments of over 4 MB with their caches got no detour, because of that cost. An entry that is not added at the end is taken to have come before those after it. So the answer is missed if release 0.1.0 saved it, or if those entries concern the arguments too.
A test that expected a loss for any such entry did not show one: a new answer is also saved under the identity with no list. Nor did one that listed the large array itself, so the test lists a counter beside it.
Where calls with differently filled caches had different answers before the listing, the first to be asked for now stands for all. They have become one call.

**The last fix** came with [the redesign of the keys](../first-answer-keys.md). A detour is now only a digest, so it has no limit of size, and the caller tries the listed fields in other orders too.
No detour helps where the field was emptied on its way through another function, or was marked `@Cache`. A note of the earlier layout shows that, and the call is refused until `drop --allow-new`.
A new `pom.xml` before the first use after an upgrade is refused in the same way, since the cluster now knows that it was upgraded.

`LastingAnswersTest` has the large argument, which was an expected failure, and the refusal. `FirstAnswersTest` has the refusal for a new build.
An entry that is taken out of the list, or moved in it, between an earlier release's run and the first use after the upgrade still leaves no trace, unless the function covers resources. The changelog says to keep the entries.
