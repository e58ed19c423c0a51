# An endless chain was failed just short of the depth limit

**Found by** `DeepChainsTest`, once in a whole run of the suite. It then passed eight times on the same code.

**How it showed.** On a heap of 256 MB, whose limit is 21,000 levels, the error said that the heap was full after 20,571.

**Cause.** A worker fails the chain that is due once a full collection has left the old generation full. That chain and the foreseen ones beside it come to about that much, so the outcome depended on whether a collection fell in the last few hundred levels. The young generation, a third of the heap, had room all along.

**Wrong guess.** The change to lattices had landed just before. But a build from before all these fixes had left 163 MB of 171 after one collection, so the margin was already thin.

**Fix.** A chain that has gone nine tenths of the way is let go on (`Heap.isFilledBy`). What is left of it is a ninth of what it has used. A lower depth limit would have weakened what the manual promises.

**Test.** That one, which shows it only rarely, so there is no test that always fails without the fix. By hand, with a static array of 32 or 40 MB in the program, the error came back in 1 of 16 runs, at 20,564 levels.
With the fix it came in none of 16, although four had 176 MB or more left after a collection. No tester has tried the fix.
