# A first answer got two copies of an object that is in a `Ref` and beside it

**Found by** a tester, which was a model, after the fixes of constants and lazy fields.

**How it showed.** An object without `equals` is a key of a map in a `Ref`, and is also passed beside it. An ordinary function is refused, as the manual says. One with `acceptFirstAnswer` looks up 0 for 250.

**Cause.** `Refs.write` told only the current encoding of a `Ref`'s objects, so the released one had nothing to check.

**Fix.** Both check. The caller is refused even if an answer is saved, since the released key is the same for the object and for a like one, and 0 is right for that. Passing a like object in its place reaches the saved answer.

**Test.** `LastingAnswersTest.aKeyInARefAndBesideItIsRefusedAsForAnyFunction`, which printed 0 as an expected failure.
