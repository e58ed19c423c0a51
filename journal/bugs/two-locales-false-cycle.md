# Two locales make a cycle where there is none

Found by a tester, which was a model.

**How it shows.** A function builds the curve of its locale's currency, and any other as a spread over that. London asks for USD while New York asks for GBP, and both are told that a call needs its own result. One after the other, both get their answers. The error is not saved.

**Cause.** A key has no environment in it until a result has been saved with its stamp. So each user's child call waits for the other's call, whose result it could not use. That deadlock is real, and is reported as a cycle.

**The first idea was wrong.** Asking again under a key for the waiter's own environment would save a result where no later caller looks, since only a stamp under the plain key leads to a derived one. The call would then have two answers.

**Fix.** A reported wait names its bundle, and only a cycle within one bundle is an error. In a cycle through several, the lowest bundle takes over the call that it waits for, under the same key, as a lock holder does.
The first commit wins, and whoever disagrees with its stamp goes on to a derived key.

**Test.** `TwoEnvironmentsTest.callsOfTwoLocalesMakeNoCycle`, which was marked as a known bug and failed with the cycle error.

**Cost.** The false cycle costs a second or two, and one call runs twice. A true cycle that two different bundles hold between them is reported later, by about a second for each call that must be taken over. Two messages have a new field.
