# 19.6 Large random first answers were 20 times slower

**Found by** a tester, which was a model, at 6d27e7b0 (`machines/first-answers-crawl`).

**How it showed.** New first answers of 50 KB took 80 ms each, where c6f78b27 took 4.

**Cause.** We suspected the way of large commits, and were wrong. The slots were full, and their stacks were all in `Random.nextBytes`. Each of its 12,500 draws walked the stack three times, to find who asked.

**Fix.** `nextBytes` of a plain `Random` with no seed is judged as one draw. Any other draw of a first answer walks the stack once, if its methods have all drawn or read before.

Judging only a body's first draw [had been tried](../clocks-and-chance.md), and let a cache keep a random number. So a first answer that draws millions of single numbers is still slow. One draw for a seed avoids that.

**Test.** `ClocksAndChanceTest.randomBytesAreOneDraw`.
