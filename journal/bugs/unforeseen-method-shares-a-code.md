# A sound call was refused because two hashes met

**Found by** `UnforeseenReadsTest`, which began to fail at every run, with no change in the code that it tests.

**Cause.** A worker notes each unforeseen method that runs by a 16-bit code, among those of all the settings that the program has read. Of 699 possible methods, one that never ran counted as noted, and it led to a field that differed.
Which entry shared its code was not found.

**Fix.** Such an event has two codes, and counts only if both are set. A chance meeting is still possible, but far rarer, and it can only refuse.

**Test.** The same one.
