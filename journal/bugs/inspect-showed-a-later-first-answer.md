# `inspect` showed a later run's first answer

*This entry describes [work whose code is not in this history](../work-that-was-set-aside.md). The fix was [made again](24.2-inspect-and-replay-say-what-is-not-so.md).*

**How it showed.** A review ran a program twice, freed first answers with an age between the two runs, and ran it again. `inspect` of the second run then printed the third run's first answers as its own, with no warning.

**Cause.** A record keeps only small top-level outcomes, and the rest are looked up under the run's own salts. That is exact for an ordinary function, whose key changes when first answers are freed.
A first answer's key does not change, and the record of a run that only used the answer is younger than the answer, so it stays.

**Fix.** If the salt that such a forgetting sets differs from the run's, `inspect` and `diff` look up no first answer, and no client's lambda that can reach one. They say that it cannot be shown. Outcomes that the record holds are still shown.
That also hides first answers which were young enough to stay, since a lookup does not say when its result was saved. A digest of each outcome in the record would have covered only top-level calls.

**Test.** `InspectingTest.aFirstAnswerThatMayBeALaterRunsIsNotShown`.
