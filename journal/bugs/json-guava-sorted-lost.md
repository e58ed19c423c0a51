# A sorted multiset and a table's column lost their comparators in JSON

**Found by** an independent tester (a model).

**How it showed.** A `TreeMultiset` that ignores case, and a column of such a `TreeBasedTable`, were passed on through JSON, and no longer held `"usd"`.

**Cause.** Neither is a `SortedMap` or a `SortedSet`, or holds one in a field.

**Fix.** `SortedViews` asks a multiset for its set of elements, and a column's table for its rows. The column keeps the comparator. The multiset is printed with the comparator `"unknown"`, which is refused as an argument.

**Test.** `JsonBehaviourTest.aColumnAndAMultisetDoNotLoseTheirComparators` failed without the fix.

**Cost.** Only the elements of such a multiset can be passed on, and one that is declared as a `Multiset` is an error.
