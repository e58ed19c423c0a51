# 5.4: Constants were missed, swapped or sent by name alone

**Found by** independent testers, which were models, at ca269c89. Our own journal had part of it as G20.

**How it showed.** A Guava graph arrived with its edges reversed, because its marker for a predecessor arrived as another `Object`. Twelve like nodes of a static map swapped places.
A library's calendar arrived without the holidays that `main` had added. `shocks == NO_SHOCK` was false.

**Cause.** Only ordinary objects had names, and only in fields of the right declared type. Like objects were told apart by the order of a hash table. A library's constant was named with no content.

**Fix.** The mechanism was replaced. A constant's name is a static field and a path from it, and every object with an identity that the field leads to has one (`form/Holdings`).
In a hash table, a step of the path is the content of the key, and then of the value. An object that has no such path is refused.

Naming every array and list raised two dangers, and both shaped the design:

- To initialize every class that might hold a list would run initializers early, and load `main`'s data on workers. An object can be in a field only if its class is initialized, so such fields are read only then (`form/StaticScope`).
- `main` often fills a static list and passes it. By name alone the worker would refuse that. So such an object travels whole beside its name, and the receiver uses its own only if it is alike.

Any other constant travels as its name and the digest of its content. The search by declared types is gone, and with it a stack overflow on any static field that reached one of the program's enums.

**What failed.** A library's markers were first looked for only among objects with no `equals`. Eclipse Collections has markers whose `equals` throws.

**Tests.** The rows under "Constants" and "Real libraries" in `copies.txt`, and `GeneratedCopiesTest`.

**Cost.** A name takes about 70 bytes where it took 17, so a resolved Strata swap grew from 1,325 to 1,829 bytes. Each process walks the static data that functions read once, when the first mutable object is encoded.

**First answers.** An argument of a function with `acceptFirstAnswer` keeps its released key, so a static array or collection arrives there as a copy, and `curve == FLAT` was false.
Another key would lose the saved answers. So a body that has no saved answer is refused if its code compares a static field by `==` and an argument is like that field's object (`form/ComparedConstants`).
Functions that only read the field are not affected. `ConstantsTest` got `false` before.

**What that missed.** That refusal saw only a comparison with the field itself, and not one with an element of it or through a helper.
[Six later finds](constant-keys.md) replaced the digest and the choice of names.
A tester, which was a model, then got false with no error from `same(curve, FLAT)`, `FLAT.equals(curve)` and `curve == MARKET.base`, so the bug was listed again.
The tester also saw that the refusal stops a sound `v == NONE ? 0 : v.size()` for a new empty list, which ran in release 0.1.0.

**A later look at first answers.** The released key is the same for a static array and a like one, so an answer that is saved under it may be either's, and nothing can tell. New answers could be told apart: the caller would send both encodings, and the released key would hold only a note that sends both kinds of call to their [lasting keys](edit-loses-first-answer.md).

**The fix for first answers.** The refusal is gone. If the arguments hold a constant that the function can read, and anything mutable, the caller sends them in the current encoding, with the released one beside it (`call/Detours`).
The body gets the former. The latter is only looked up, by a query that never has a body run. An answer that release 0.1.0 saved there is served, and one that is saved there now is marked as the copy's (`content/StepNote`), so a call with the constant passes it by.

**A wrong turn.** The first plan saved only a note under the released key, as above. But listing an empty collection as a cache changes the lasting key, and only the released keys lead back across that edit. So both kinds of call keep a whole chain of keys.

**Test.** `ConstantsTest.aFirstAnswersFunctionTellsAStaticArrayFromALikeOneWhicheverComesFirst` grew from the expected failure. `FirstAnswersTest` still finds every answer of the release.

**Cost.** The caller of a first answer walks its arguments once more. With such a constant it walks them three times more and sends them twice, and a new answer takes one more call for each released key. The two notes are new kinds of saved outcome, which an older release cannot read.

**Since then,** [the redesign of the keys](../first-answer-keys.md) has given every first answer the current encoding, and removed those notes.
