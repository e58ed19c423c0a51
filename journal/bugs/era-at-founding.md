# A new group took its first entry for a lost one

**Found by** starting 16 stripes on separate machines. One shard of 160 began a new era within a second of its founding. Its store then counted as one that may have lost data, and its stripe never came into use.

**Cause.** The rule dates from [11.7](11.7-lost-past.md). Three members are admitted and elect a leader. A fourth hears of the first entry and makes it its floor. The fifth gets that floor from the fourth, while its reports from the other three are from
before the election, and one of them still says *blank*. It then sees a floor that nobody holds, and a majority that are not intact, which is how a loss looks. Admission had a guard against such old reports, but the lowering of a floor had none.

**Fix.** A floor does not fall, and no era begins, while the majority that is not intact goes with a report that says blank. That peer is about to be admitted, and its next report settles it: one that elected the first leader is intact.

**Not chosen.** Starting a new incarnation before every such era would make all reports fresh too. It adds a round to each real loss, where no peer need be blank.

**Tests.** `FoundingTest` founds a group of five over uneven links. Two seeds of 100,000 began an era before the fix, and none of 400,000 after. My first model, in which any message could stall, showed none in 20,000: it takes links that *stay* unlike.
`VotingTest` has the rule itself, and that a real loss still begins its era.

**Not shown.** The logs of the real failure do not say which reports were heard. Its timing fits, and this is the only path that the seeds found. A new stripe whose shard has begun an era for any reason still waits until its machines are emptied.
