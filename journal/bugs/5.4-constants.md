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

**Still open.** An argument of a function with `acceptFirstAnswer` keeps its released key, so a static array or collection arrives there as a copy.
