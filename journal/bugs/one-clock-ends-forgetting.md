# One clock in a bare majority ended forgetting for a year

**Found by** a tester, which was a model.

**How it showed.** Three of five coordinators were up, and one clock was a year ahead for a moment. Afterwards `forget` freed nothing that was saved later.

**Cause.** A bare majority dated results by its latest clock, and dates never fall along a log.

**Fix.** One clock that is over a minute ahead of two or more which agree does not count. The leader still waits its three seconds for the rest.

**Cost.** If those two are wrong alike, results are dated no later than the log's last entry, and may be forgotten early. That takes two wrong clocks and two lost machines.

**What is left.** Of two clocks, nothing tells which is right. Healing a log needs dates that may fall, on whose order the cut relies.

**Test.** `MajorityClockTest.oneClockThatIsAheadOfTheRestOfABareMajorityDatesNothing`.
