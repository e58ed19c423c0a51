# Spans and the new scheduler on 512 cores

## The questions

One machine cannot answer these, since its 32 cores fill long before a server, the client or the market does.

1. At 17e28782, COST 10 on 64 workers began at 7.6 million results a second, and fell to 5.1 when the shards merged. With spans, credits and merges out of step, what is the rate, is it flat, and which thread limits it?
2. `Fresh tree` reached 41% of its bound there, and three untuned programs did not end. Do the tails remain?
3. One limping worker in 64 took the stress model to 48%. Is it now set aside, and is no sound machine?

The smallest cluster that answers them is the one of those earlier figures: 64 workers of 8 cores, four stripes of five 8-core coordinators, and 20 hubs of 4 cores.
