# One user gets another's failure

Found by a tester, which was a model. **It is open.**

**How it shows.** A function reads a system property that one user has set, and is rightly refused. A second user, who has no such property, makes the same call meanwhile and gets the same refusal. It is not saved, so the next try works.

**Cause.** As with [the false cycle](two-locales-false-cycle.md), calls from two environments share a key while they run, and everybody who waits is given the failure.

**Test.** `KnownSharingBugsTest.aRefusalOfOneUsersPropertyDoesNotReachAnother`, which is expected to fail.
