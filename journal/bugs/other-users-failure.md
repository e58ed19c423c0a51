# One user gets another's failure

Found by a tester, which was a model.

**How it shows.** A function reads a system property that one user has set, and is rightly refused. A second user, who has no such property, makes the same call meanwhile and gets the same refusal. It is not saved, so the next try works.

**Cause.** As with [the false cycle](two-locales-false-cycle.md), calls from two environments share a key while they run, and everybody who waits is given the failure.

**Fix.** A failure names the bundle in which it arose. A waiter from another bundle asks again, under the same key. Crashes and endless recursion are still shared, since they are dear to repeat.

**Test.** `TwoEnvironmentsTest.aRefusalOfOneUsersPropertyDoesNotReachAnother`, which was marked as a known bug and failed with the other user's refusal.

**Cost.** A call that fails for everybody runs once for each bundle that waits for it, one after the other.
