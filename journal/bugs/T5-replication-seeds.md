# T5: `ReplicationTest` had lost seeds, and its longer bursts

Found by a reading of the history at ca269c89.

**What was weakened.** 085b0ecf went from 1,000 seeds to 400, and dropped the claim that they catch each planted bug. 419654a5 tuned the mix of faults to one plant, shortened the bursts, and made respites more frequent.

**What is back.** The test plays 1,000 seeds again. A second test plays 1,000 with the earlier mix and pace (`ReplicationChaos.playRelentlessly`): any eight faults, bursts that go on with a chance of one in two, up to 30 bursts between respites, and clocks that stay wrong through them.
The tuned mix stays beside it, since it finds what the other seldom does. Both pass, so the product needed no fix.

**The claim was checked.** Each of the five plants was compiled in, and the first test failed for each within its 1,000 seeds. `old-acknowledgements-count` took longest, about a third of the run.
`LostEntriesTest` caught four of them too, all but `checkpoint-over-longer-log`.

**Cost.** The class takes 49 seconds on a loaded machine, in place of about 10. It runs on the simulator's clock, so load cannot change its result.
