# A starved control leader kept its lead

*What was added here after 02897ca5 describes [work whose code is not in this history](../work-that-was-set-aside.md).*

**Found by** [an independent run of the fault harness](../promises-after-the-second-redesigns.md#p4-failed) at 0a45c645, as `bin/faults --seed 669411431`.

**How it showed.** In `starve-leader`, the control leader shared one core with 15 busy loops and led for 14 s more. Clients got almost no answers meanwhile, and one short call took 15.3 s. No answer was wrong.

**It was no regression,** as we had guessed. Both causes were there at ab108c9b, where that fault happened to cost only 1.7 s.

1. A process named its cores once, as it started. One that was confined later still seemed to share them with its peers, so it had nobody to be compared with. It measured 6% throughout.
2. A starved leader had to judge itself and hand over, and it takes seconds over each step of that.

**Fix.** The cores are read in each window, and [a majority deposes a starved leader](../deposing-starved-leaders.md). That entry has the figures, and what is still missed.

**Tests.** `PulseTest.aProcessThatIsConfinedWhileItRunsNamesItsNewCores`, `StarvedPeersTest`, `ShunningTest`, and one case each in `LeadershipTest`, `TriageTest` and `SickNodeScenarioTest`.
