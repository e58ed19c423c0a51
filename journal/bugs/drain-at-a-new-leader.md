# `drain` was refused by a leader that had yet to hear of the node

**Found by** `SickNodesTest`, in a run of the whole suite: `drain --undo` said that no node of that name is at work, just after the control lead had moved.

**Cause.** A new leader judged the order at once, before the hubs had reported to it. The run's logs were not kept, so we know this only as a way to that message.

**Fix.** It declines the order until its grace period is over, and the command asks again.

**Test.** `SickNodeScenarioTest.aNewLeaderTakesNoOrderToDrainUntilItKnowsTheNodes`.
