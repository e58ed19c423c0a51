# 19.4 Large results crashed workers

**Found by** a tester, which was a model.

**How it showed.** A `map` read one number from each of 10,000 results of 200 KB, after many short calls. A worker of 768 MB ran out of memory in most runs.

**Causes.** There were three, and the case still crashed after each of the first two was fixed. Histograms of the heap showed them.

1. Slots ran all that was granted, however many results were unsaved. The first fix spared lost work, but a loan that is claimed back counts as that, and 1,200 results still waited. Only calls that were running on a lost worker are spared now.
2. The values of lent calls came at the thieves' pace.
3. An answered request kept its value in the list of threads that could look ahead, until that list had doubled. A call kept its result in the list of loans.

**Fix.** [The budget](../one-budget.md#large-results) has room for results, on their way to disk or to a thread. Requests and calls let go of their values as they end.

**Cost.** The first wave of large results is claimed twice, and some are read twice. 4,000 of them took 4.5 s against 4.6.

**Tests.** `WorkerBudgetTest` has the first two causes. The third has only the tester's case.
