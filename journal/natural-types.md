# Classes with no codec

**The problem.** A first model on OpenGamma Strata needed six codecs before it ran.

**How to copy.** Java serialization was rejected as before: its bytes depend on which equal objects are shared, and it drops transient fields
that matter. An adapter for Joda beans would have served one family of libraries. Accepting only classes whose fields are all final would have refused finmath
and much of Commons Math, whose objects are immutable only by habit. So any class is copied by its fields. One that can change, or has no `equals`, is treated like
an array: its identity within a value is kept, and the check after each body notices a change.

**Caches.** The first idea was "a non-final transient field is a cache". It is wrong both ways. Guava keeps a multimap's whole content in transient fields, and
finmath keeps its interpolator in one that is not. The second was the bytecode shape of a lazy getter. That shape also fits `if (notes == null) notes = new ArrayList<>()`,
a random id made on first use, and the sum of an array that has since changed. So for the program's own classes the shape only nominates a field, and running the
getter again on a twin decides. That costs one more computation when a filled object is encoded, remembered if the object is immutable.

Libraries get some trust, as they do from the write barrier. The rules were tried on 74 objects of Strata, Guava, finmath, Commons Math, Commons Lang, Joda-Time,
Joda-Money and jblas, copied between two class loaders, used on both sides, and encoded again. None gave a wrong answer. With only the lazy getter and the
serial hooks, the finmath curves and models were refused, for filling an interpolator or keeping an executor. The rule for derived fields admits them. The
same 74 shaped the rules, so they say little of other libraries. An unknown cache fails closed: the call is refused, and the error names the field to list.

Hash tables of libraries are copied as they lie, which keeps their order exactly, and every key is then looked up. A hash code that a constructor stored is
compared with the receiver's. Both refuse when keys hash by identity.

**Constants.** Strata compares with `==` in places, so `HolidayCalendarIds.NO_HOLIDAYS` must arrive as itself.

| Option | Fault |
| --- | --- |
| Look in the classes that are initialized | An object from a registry is a constant or not by what else the JVM has done, so one call has two keys. |
| Give the receiver its constant whenever the content is equal | `new Side("buy")` becomes `Side.BUY`. |
| Initialize every class with a static field of the type | It would load `main`'s input data on each worker. |
| Name alone, for the program's own constants | An edit to the constant would keep the key, unless the callee happened to read it too. |

The choice is to fix the candidate fields from the class files: a library's in the type's own packages, and the program's that a function may read. The
program's constants have their content in their name. What is left open is an object without `equals` that a library keeps in a registry outside its own class.
