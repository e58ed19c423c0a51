# A first answer gets a constant in a `Ref` and its copy beside it

**Found by** a tester, which was a model, after the fixes of constants and lazy fields.

**How it shows.** A function with `acceptFirstAnswer` is passed a `Ref` of a map whose keys are constants, and one of those constants. It looks up 0 for 250, with no error, and that is saved. An ordinary function gives 250.

**Cause.** `MethodSignature.merged` forwards the call in an encoding where a field that only another function reads holds no constant ([constant-keys](constant-keys.md)). The loose argument becomes a copy, while the stored `Ref` still names the constant.

Release 0.1.0 gave 250, so our own fix caused this.

**Fix.** A call whose arguments name stored content is forwarded in the program's own encoding, as it was before that fix.

**Test.** `ConstantsTest.aConstantInARefAndBesideItIsOneObjectForAFirstAnswer`, which printed "250 0" as an expected failure.

**Cost.** Such a call again gets a new key when another function begins to read its constant's field, as [some others do](edit-loses-first-answer.md).
