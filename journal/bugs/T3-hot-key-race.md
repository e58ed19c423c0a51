# T3: `ManyWorkersTest` no longer counted requests in a race for a new key

Found by a reading of the history at ca269c89 (c5cadc18).

**The strict form was wrong.** It allowed the shard one request for each hub. Put back, with eight workers on two of three hubs, it broke that bound in 2 runs of 12. In ten, the hubs received 8 requests and the shard 2. In the other two they received 10 and the shard 4.
Two more from workers is what one loan costs: a worker whose slot is busy gives the call to an idle one, watches it, and claims it again later. The lender cannot know that the key is hot, and without loans no call would move. The promise is one computation and no stampede, and 4 requests for 20,000 callers keep it.

**In its place.** `twentyThousandCallersThatRaceForANewKeyCauseOneRequestForEachHubAndLoan` runs the race again, and reads the hubs' counters too. The shard may get one request for each hub that has workers, and one more only for each that a worker sent beyond its first.
With no loan that is tighter than the old bound, which also counted hubs without workers. Workers may send at most 24 such requests. It passed three times of three.

It runs under `--full` only, since a worker that stalls for 4 seconds rightly loses its claim, and the call then runs twice. The default run has the race in the simulator, with exact counts, and the real test of a call that has begun.

**Cost.** 30 seconds under `--full`.
