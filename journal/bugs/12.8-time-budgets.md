# A loop that its time budget cut short was saved

**Found by** a tester, which was a model. 2,000 trivial calls under a budget of one second gave 64.

**Cause.** A call takes a round trip, and nothing watched `nanoTime`.

Refusing every branch on a duration would fail a loop that logs its progress, and one that spins. A clock that stands still during calls would make a budget over heavy calls endless.

**Fix.** Each comparison of a time in the authors' code reports its difference to `Deadlines`. A deadline's moves one way, changes sign and stays so, whereas a progress log's starts afresh.
If the body has waited for a call meanwhile, that is a passing fault, like a timed wait that runs out. The body runs again with its callees saved, and is refused the third time.

**A wrong guess.** We thought that a false alarm would cost only a repeat. A tester model had a loop of maps that merely warned when it was slow, and each repeat waited again, so it was refused for good. We then excused a comparison that is made again after more calls, [which was wrong](budget-falls-back-to-a-call.md).

**Test.** `TimeBudgetsTest`.

**Cost.** Two look-ups of the thread's state for each such comparison, which were not timed.

**Open.** A single test shows no direction, and a budget that is renewed looks like a progress log. A library's comparisons are not watched. The tester also got past it with a stopwatch's method, `Duration.compareTo`, an `int`, and a deadline that was passed down a recursion. [Those four are fixed](budget-forms-missed.md).

**Since then** every reading that decides anything is [refused](../clocks-and-chance.md), and `Deadlines` is gone. That also closes a budget that is tested once, renewed, or tested by a library.
