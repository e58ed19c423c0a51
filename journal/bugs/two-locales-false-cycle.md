# Two locales make a cycle where there is none

Found by a tester, which was a model. **It is open.**

**How it shows.** A function builds the curve of its locale's currency, and any other as a spread over that. London asks for USD while New York asks for GBP, and both are told that a call needs its own result. One after the other, both get their answers. The error is not saved.

**Cause.** A key has no environment in it until a result has been saved with its stamp. So each user's child call waits for the other's call, whose result it could not use. That deadlock is real, and is reported as a cycle.

**A fix, untried.** When a wait across two environments fails, have the waiter ask again under a key for its own environment. That would also end [the other user's failure](other-users-failure.md).

**Test.** `KnownSharingBugsTest.callsOfTwoLocalesMakeNoCycle`, which is expected to fail.
