# A second witness copied the state for nothing

**Found by** `WitnessTest.aHolderOnAFullDiskIsRebuiltOnceAWitnessHasCopiedTheState`, in a run of the suite on a busy host. The code had not changed since c6f78b27.

**How it showed.** A holder with a full disk needs one more copy before it gives up its own. Both witnesses made one. Nothing was lost, but a copy can be hundreds of gigabytes.

**Cause.** The holder asks again every 2 seconds, and goes on to the next witness at a refusal. From when a witness installs its copy until it has caught up, it is "not running" or "no witness", and does not yet count as whole. Printing each question showed that in each failure that was read.

**Fix.** A witness that has agreed within the last 30 seconds counts although it refuses, and is asked first. That is as long as it keeps its promise. If it has died, the next is asked 30 seconds later than before.

**Not chosen.** To have a former witness agree. The holder would count it twice once it is whole, and it cannot answer while it restarts.

**Test.** The same test, unchanged, 25 times in each of eight JVMs beside the suite: 28 of 200 failed before, and none of 200 after.
