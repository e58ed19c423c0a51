# T9: `RunFilterTest` had fewer keys and a looser size

Found by a reading of the history at ca269c89 (aab1910c).

**What is back.** The test has 1,000,000 keys again, in memory and from disk, and passes with the same bound on false positives.

**What is not.** "Under 1.7 bytes a key" described a format that is gone. That one kept every filter in memory for ever, so its size was the store's memory. Today's line of 64 bytes for 32 keys carries its own checksum and block number, so that it can stay on disk.
Its bits alone take 1.75 bytes a key, and released stores have it, so no code that reads them could meet the old bound.

**In its place** the size must be exactly the 2 bytes that the manual gives, and a filter that is not loaded must answer without being in memory. `BudgetTest` bounds the memory of a whole store, which is what the old figure stood for.

**Cost.** About 7 seconds more on a loaded machine.
