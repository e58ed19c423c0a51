# A test destroyed every sound copy, and then waited for one

**Found by** the first run of the staged suite. `HiddenDamageTest.aNewDiskGetsASoundCopyAndTheDamagedLeaderIsRebuilt` ran out of its minute. Three at a time on seven busy cores, it failed in 3 runs of 18.

**Cause.** It was a race in the test. It appends 200 entries to three members, flips a bit on the leader and wipes the second. Two members are a majority, so the third could still lack the data.
The log of a failure shows the third member starting its first copy at 1.6 s, and finding the flipped bit in it. From then on no member had a sound copy, and the leader said so, with the remedy. That is the right behaviour.

**Fix.** The test waits until all three agree before it does any harm, as the test beside it always did. Its limit and its assertions are unchanged.
