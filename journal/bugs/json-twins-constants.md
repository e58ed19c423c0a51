# A constant that passes through JSON becomes a twin

**Found by** an independent tester, which was a model, after the first fixes of this round.

**How it showed.** With `call` or Python, `use(make())` found `side == Side.BUY` false. Vavr's `Option.none()` no longer equalled itself.

**Cause.** A constant was written by its fields, and read as a new object.

**Fix.** The writer asks the encoder's own table of constants (`ConstantNames`), and adds `"@constant"` beside the fields. The reader gives the constant if the fields are still its own, and otherwise a new object.
Refusing whatever does not read back to the same encoding was the other way. It would have refused every `Range.atLeast`, and every value in which an object occurs twice.

**Test.** `JsonConstantsTest` printed `[buyfalse, holdfalse, buyfalse]` without the fix.

**Cost.** The JSON of a constant has one more member.

Arrays and collections were left as copies (`json-array-twins`), until [a later fix](json-compared-identities.md).
