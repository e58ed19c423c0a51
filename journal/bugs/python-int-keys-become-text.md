# A dict's numeric keys became strings

**Found by** an independent tester (a model).

**How it showed.** Python passed `{2: 0.5, 10: 0.7}` for a `Map<K, Double>`. The function got the keys "2" and "10", and took the second for the smaller.

**Cause.** JSON's names are strings, and the reader turned them back only where the keys' class was declared.

**Fix.** Python sends such keys beside the names, and the reader takes them where no class is declared. Sending pairs instead would have made a list of a dict under `Object`.
A function that can reach a first answer refuses such a dict, since its old answer was saved under the strings. The error says how to get either reading.

**Test.** `JsonPartsTest.aDictKeepsTheClassOfItsKeysWhereNoneIsDeclared` failed without the fix.

**Cost.** Such keys are sent three times.
