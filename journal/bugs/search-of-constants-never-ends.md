# The search of constants did not end on a large cyclic graph

**Found by** the suite. Two tests of `UnlikeCopiesTest` hung, with the client's `main` at full CPU in `Holdings.contentOf`.

**Cause.** Their clients have the tests' own classes on the class path. A new agent among those, which reads fields by reflection, made every static field of the tests count as read. One holds a model of all the product's classes. The search takes a digest of each key of a map, and each of those keys leads to most of that graph. With that one field removed, 02897ca5 and this build refuse the program alike, so no fix had widened the reach.

**Wrong guesses.** I blamed the new watch on loops, whose static set holds threads, and tried two changes for it. Printing the field's name took one run, and leaving out one group of classes at a time took another.

**Change.** The agent is compiled by its test, like the tests' other programs. `UnlikeCopiesTest` is unchanged.

**Fix.** One search may write 64 objects for each key, and five million more. Beyond that it starts again, and keys of over 64 objects count as alike, as deep ones do. A bound on each digest from the start was turned down, since it would move the places of constants in programs that work, and so the keys of their first answers.

**Test.** `ConstantGraphTest`.

**Cost.** Such a constant takes each process some seconds, once. An object that only a large key of its hash table leads to is then refused as an argument. In a program whose search used to end after more than five million objects, other objects may have new places, and so new keys.
