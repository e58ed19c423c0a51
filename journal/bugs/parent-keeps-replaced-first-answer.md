# A parent kept a first answer that its callee no longer gave

**Found by** a tester, which was a model, after the first landing.

**How it showed.** `coupon` is `100 * fixing(new Sofr(file))`, and `fixing(Index)` accepts its first answer. After the file had changed and a second implementation of `Index`
had been added, one run printed 9.5 for `fixing` and 425.0 for `coupon`.

**Cause.** A caller's identity held its callees' code, but not what their parameters' types bring. So the callee ran again and the caller did not. That is sound for a pure
callee, which gives the same answer again. A first answer does not.

**Fix.** An ordinary function's identity holds the identity of each first answer that it reaches, as one part. One that uses reflection holds those of all in the program.
So no rule has to keep the two reaches in step. `diff` names that part only where nothing else explains the change.

**Test.** `IdentityTest.aCallerRunsAgainExactlyWhenItsFirstAnswerIsReplaced` failed at `[coupon]`, whose identity was unchanged.

**Cost.** A caller runs again after any edit that replaces a first answer under it.

**Limit.** A first answer that calls another keeps its own answer when the inner one is replaced in this way. Its identity cannot change, and it promises only to stay the same.
