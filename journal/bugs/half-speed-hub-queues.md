# A hub with half of its CPU kept its workers waiting

*This entry describes [work whose code is not in this history](../work-that-was-set-aside.md).*

**Found by** [a real night](../a-real-night.md), before any fault was made. Analysts' small calls took up to 15.5 s, against a median of 0.5, and one of the night's valuations took 34 s. No node was named.

**Evidence.** For about 20 s, and again for 10, one hub's machine counted 3.5 of its 4 cores as busy while its threads used about 1.5. The rest presumably went to its host. It moved 40 MB/s inward in place of 65.
In just those seconds six workers, which is one hub's share, fell from 7.9 busy cores to between 2 and 5. The night as a whole lost only about 5% meanwhile.

**Likely cause.** A hub is `starved` only under 30% of its peers' share, since a factor of two is normal. At 45% this one could not carry its load, so requests queued in it. A coordinator in that state is `behind`, because hubs time its answers. Nobody times a hub's.

**Open, with no test.** The direction is for workers to report how long their claims take, so that `behind` can apply to hubs. A higher limit for `starved` would set sound machines aside. Hubs with twice the CPU that they need should avoid it.
