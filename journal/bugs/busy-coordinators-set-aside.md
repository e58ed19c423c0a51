# Sound coordinators are set aside on a large cluster

**Open.** It was found after the code was frozen, so it has no fix, no test and no line in the README.

**Found by** [a run on 512 cores](../spans-on-512-cores.md), at ab108c9b, in which no coordinator had been given a fault.

**How it shows.** In seven minutes, 11 of the 20 coordinator machines were named as getting only 21 to 29% of the CPU that they need. Up to four were set aside at a time, their shards changed leaders, and `health` said degraded. No answer that was checked was wrong.
It went on while the cluster was nearly idle, and those machines used 1.4 of their 8 cores on average. What it cost the run at COST 10 is not known.

**Likely cause, not confirmed.** `starved` adds up the time that all of a process's threads wait for a core. A coordinator has dozens of threads for links and shards, and these may wake together, run for microseconds and wait for each other. So the ratio is poor although cores are free.
A busy host beneath the virtual machines could look the same. No worker was named so, but for the one that was stopped on purpose.

**To do.** Count a process as starved only while its machine has no idle core, or its group is throttled. Test that with many threads that wake at once on an idle machine.
