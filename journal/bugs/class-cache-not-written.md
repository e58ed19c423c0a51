# `cache-classes` failed on a loaded machine

**Found by** two developers, which were models, in some dozens of runs.

**How it showed.** The suite ended before its first cluster test. Three copies at once, beside three clusters on six cores, then failed time after time.

**Cause.** A training run takes about 28 s of CPU. Starved of that, it met the script's limit of 180 s, or its cluster was out of reach for so long that a call was refused. The suite made this likely, since it wrote the caches while its first tests filled every core.

**A wrong guess.** The JVM records how a training run is compiled, and we suspected that record's lock. Without it a run took 33.5 s, against 34.6 s.

**Fix.** The suite writes the caches before it starts any test, and the limit is 15 minutes. The build already goes on without the caches, and says so.

**Not seen again.** Once a training JVM ended with 0 although its child, which assembles the cache, had written none. The script had removed that log, and now prints it. No test can show this.
