# More of Guava's views lost their comparators in JSON

**Found by** an independent tester (a model).

**How it showed.** A case-insensitive `TreeBasedTable`'s `columnKeySet()` and `columnMap()`, a `TreeMultimap`'s `values()`, and `Collections2.filter` of a sorted set printed as plain JSON. Passed on, they no longer held `"USD"`.

**Cause.** [Two](json-wrapped-sorted-map.md) [earlier](json-guava-sorted-lost.md) fixes listed the kinds of view to look through, and any other was taken for plain.

**Fix.** For any other of Guava's views but a list, `KeySource` follows the fields of Guava's objects, and the inner collections of tables and multimaps.
If it reaches a sorted map or set that has the view's first key and may match unequal ones, the view is printed with the comparator `"unknown"`, which is refused as an argument.

**What we turned down.** Refusing every view that leads to a comparator would refuse sound ones, such as the values of a sorted table.

**Tests.** `JsonBehaviourTest.anyViewThatTakesItsKeysFromASortedOneIsPrintedButNotRead` failed without the fix. `aViewThatTakesItsKeysFromElsewhereIsPlain` guards the sound ones.

**Cost.** Only the elements of such a view can be passed on, and one that is declared as a class of Guava's is an error. The same holds for a view whose first item is such a key by chance, as when a table's first value also names a row.

**Entries and unions.** At first only the view's first key was traced, and the items of a set of entries or cells were no keys (`json-view-loses-comparator`). Now all the view's keys, and the parts of its entries, go into one hash set,
against which each sorted collection behind the view is checked in linear time. The same test has six more views, and `JsonPartsTest.theEntriesOfASortedMapAreFoundByItsComparator` was the known bug's.
A program that only lists the entries of such a map now finds them under `"@elements"`.
