# Items that wait for one call stay on a few workers

**Found by** the suite. `BalanceTest` plays `gate` with seed 1, and allows a worker to be 15% off the mean. After [a fix for stripes](stripes-keep-unreached-leaders.md), which added one message as each hub's link opens, a worker was 76% off.

**Cause.** That message only changed the history. Over twelve seeds the median was 87% before it and 125% after, and the worst was about 540% in both. So the test has been passing on a lucky seed.

A worker scatters items only while it has few tasks queued. It got a share of what it had scattered, and then started that share's siblings first. So the tasks stayed, and it never scattered again.

**A first change** was no fix. A hub now sends that message only in a cluster of several stripes, where it is needed, which gives seed 1 its old history back. The test is unchanged.

**Fix.** While it would scatter but for those tasks, `Starter` begins them before their siblings.

**Test.** `BalanceTest.itemsThatWaitForOneCallAreSharedEvenlyWhateverTheSeed`, which was an expected failure, with the same seeds and limit. The bug has been seen only in the simulator.

The same run showed that none of the six seeds for bug 7.1 met that bug any more. It is not fixed: 6 of 100 other seeds broke the 10 seconds, and the test now plays those too.
