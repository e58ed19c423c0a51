# A constant that holds a hash table passes for edited

**Found by** an independent tester, which was a model, after the fix of `json-twins-constants`.

**How it showed.** One `call` printed a constant that holds a `Set.of`. A second took that JSON unedited, and `region == G7` was false.

**Cause.** The reader compared encodings, which keep the order of iteration. That of `Set.of`, `Map.of` and tables of enums differs from JVM to JVM.

**Fix.** If the encodings differ, both values are written as trees, and compared without order wherever the constant's own set or map promises none (`Unordered`). Reordering a `LinkedHashSet` is still an edit.

**Test.** `JsonConstantsTest.theOrderOfAConstantsHashTableIsNoEdit` printed `[false,false,false,false]` for `[true,true,false,false]` without the fix.

**Cost.** Merely reordering a constant's `HashMap` no longer makes a new object.
