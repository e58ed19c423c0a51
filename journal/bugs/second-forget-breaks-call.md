# A second `forget` broke a call that the first had made again

**Found by** a tester, which was a model, in [the fix of 11.6](11.6-dependants.md). A young result was drawn again, or every run failed because "its bytes end too soon". Under `retain 10s`, 50 of 172 maps failed.

**Cause.** A stale parent led to a key that was derived from its outcome, which its stub lacks. And a stub with no stamp, which could not occur before, was served as a result.

**Fix.** Both lead to `Signpost.successorOf`, and such a stub keeps origins, so that it is checked.

**Test.** `RepeatedForgetTest`, which went with [the draws of ordinary functions](../origins-without-draws.md).
