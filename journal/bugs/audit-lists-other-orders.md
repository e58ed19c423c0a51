# The audit record listed orders that nobody gave

**Found by** a tester model (13.3). One `drain`, one `forget --first-answers` and a restore left several drains and four drops on the record.

**Cause.** The control leader recorded requests, not commands. A command repeats its request until it is answered, `drain` repeats it until the node is empty, and forgettings and mendings send drops of their own. A drain was also passed to the nodes before its line was durable.

**Fix.** A request carries its command's id and the words that the operator typed (`Given`). The leader records an id once, in the same write as the event, so a new leader knows it too. A step of another order has no words, and is not recorded. A drain goes out only once its line is durable.

A separate request that only records would have been less code, but would have listed orders that were then refused.

**Cost.** One more row of about 100 bytes for each operator's order, and one commit before a drain begins.

**Tests.** `AuditTest`, and `SickNodeScenarioTest.anOrderThatIsRepeatedIsOnRecordOnceAlsoUnderANewLeader`. `aNewLeaderTakesNoOrderToDrainUntilItKnowsTheNodes` now reads the drain's answer after the commit, with the same assertion.
