# 7.11 Stalls and growth with no known cause

**Found by** our own journal (C23 and C26). Neither has a case.

**The attempt.** Three coordinators, a hub and three workers of four slots ran for 12 minutes on a loaded machine, with native memory tracking. Twenty times, three runs of 20 million calls of 1 ms were started and cancelled after 25 seconds, and a run of 10,000 calls was timed at once.

**The crawl after three cancels (C23) did not show.** The next run took 0.9 to 1.1 s every time. The original had 800 cores, so this rules out little. We did not try the other three stalls of that item.

**The growth (C26) showed, and most of it is accounted for.** One coordinator's anonymous resident memory rose from 472 to 1,750 MB.

| Part | Change |
| --- | --- |
| Memory outside the heap | From 47 to 594 MB, in three steps of 90 to 235 MB with one fall between, and 6 MB in each other round |
| Committed heap | From 2,520 to 2,708 MB, far more than was resident at first |
| Compiled code | 7 MB more |
| What the C library could give back at the end | 9 MB |

We infer that the steps are the three shards' tables of recent results, whose budget here was 768 MB, and that the other 700 MB were pages of the heap that were touched for the first time. A heap whose live size is flat still does that.
Both have bounds, but the run was too short to reach them, so it does not prove that nothing leaks. Nothing was changed, and the bug stays open.

**A second attempt** found [one way in which a cluster stays slow](../flat-rate.md#an-overloaded-shard-got-slower): a shard that fell behind doubled its own and its hubs' cost for each result, and drew more claims.
That is fixed. Three cancels do not by themselves put a shard behind, so we cannot say that it was the crawl.

Under a flood of 47 million results with a heap of fixed size, the three coordinators' anonymous memory rose by 33, 16 and 14 MB. With a heap that could grow, one went from 420 to 704 MB and back to 674, and the others ended lower than they began.
That fits the account above. The tables now return their memory to the system when they are closed. These runs took minutes, so the bug stays open.
