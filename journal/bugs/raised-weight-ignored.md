# A raised weight was ignored for minutes

**Found by** a tester model (15.2). After 10 seconds at weight 0.001, a user at weight 1 got nothing for a minute.

**Cause.** Time is charged over the weight of the moment, and that debt stayed when the weight rose.

**Fix.** An account's lead over the floor is scaled down when its weight rises. It is not scaled up when the weight falls, which would charge again for time that was fairly had.

**Test.** `UserSharesTest.aWeightThatIsRaisedCountsAtOnce`.
