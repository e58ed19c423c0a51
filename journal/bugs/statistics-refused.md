# `DescriptiveStatistics` was refused for a hash code that it does not keep

**Found by** a tester (a model) who was set on the clients after the fix of [5.5](5.5-stored-hash.md), which caused it.

**How it showed.** Commons Math's `DescriptiveStatistics` could not go to or from a `Cluster` client, because "a ResizableDoubleArray in it keeps the hash codes of objects whose copies have others".

**Cause.** That class's `hashCode` gathers its parts' hash codes in a local `int[]`. `fields/HashUse` took any store of one in an array for a table's placing of a key.

**Fix.** Such a store does not count in a `hashCode` that makes an array and touches no field that holds an array of whole numbers.

**Test.** The row with `Sampled` in `copies.txt`, which got that refusal before.
