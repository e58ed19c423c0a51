# A lazy singleton's generator drew unseen

**Found by** a tester, which was a model. A `forget` freed a child and kept its parent.

**Cause.** A draw is noted where a generator is made, so only the call that filled the singleton counted.

**Fix.** If the authors' class stores a generator in a field after its call has drawn, every reader of that class's fields counts, as after an initializer's draw.
A report at each use of a generator would slow every seeded simulation, and could not tell that it has a seed.

**Test.** `DrawsTest.aLazySingletonsGeneratorCountsForEachOfItsUsers`.

**Left open,** with an expected failure beside it: a generator in a cache's collection has no field of its own. A temporary file's name is not counted either, or every call with a scratch file would be a draw.

**Closed.** A draw with no seed is now [refused](../clocks-and-chance.md), wherever the generator is kept. The generator carries the mark, so a seeded one pays one read of its header.
