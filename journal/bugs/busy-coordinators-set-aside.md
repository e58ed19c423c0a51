# Sound coordinators were set aside on a large cluster

**Found by** [a run on 512 cores](../spans-on-512-cores.md), at ab108c9b, in which no coordinator had been given a fault.

**How it showed.** In seven minutes, 11 of the 20 coordinator machines were named as getting only 21 to 29% of the CPU that they need. Up to four were set aside at a time, their shards changed leaders, and `health` said degraded. No answer that was checked was wrong.
It went on while the cluster was nearly idle, and those machines used 1.4 of their 8 cores on average. What it cost the run at COST 10 is not known.

**Cause.** `starved` added up the time that all of a process's threads wait for a core, and never asked whether a core was free. A coordinator has dozens of threads for links and shards.
They probably wake together and wait for each other, or for a sleeping virtual core. We did not find out which.

**Fix.** The idle time of the cores that a process may use counts as CPU that it got (`SpareCores`), unless its control group was throttled meanwhile.

**Tests.** `PulseTest.threadsThatWaitBesideIdleCoresLackNothing` has those machines' figures, and the tests beside it cover affinity and quotas.
