# What limits short calls on many machines

## The question

[At COST 10 on 512 cores](spans-on-512-cores.md), none of our threads was full, and workers used under half of their cores. One machine cannot show why, since its cores fill first.
Is a worker held back by its window, by its supply of top-level calls, by one slow server at a time, or by the network? And where does each role's CPU go when frames are as thin as they are there?

Half of that cluster keeps its proportions: 32 workers of 8 cores, two stripes of five 8-core coordinators, and 10 hubs of 4 cores.

That half made 6.1 million results a second, which is more than the whole had. So something grows worse with size, and only the target's own size can show what: 100 workers, twelve stripes and 40 hubs.
Does the rate follow the machines when no coordinator is set aside, and does a wider window raise it?
