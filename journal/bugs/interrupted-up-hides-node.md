# An interrupted `up` left a node that `down` never stopped

Found by an independent tester, which was a model (`interrupted-up-hides-node`).

**How it showed.** After Ctrl-C during `up`, `down` said that the cluster was down while one coordinator still ran on its folder. Every later `up` failed for that node's port.

**Cause.** `up` started a process in a session of its own, and only then wrote its id to `cluster.json`.

**Fix.** A node starts as a shell that waits for one line on its input, and then becomes the node under the same id. `up` sends the line once the id is on disk. If `up` dies before that, in any way, the input ends and so does the shell.
A shutdown hook would have covered Ctrl-C and not `kill -9`. A search of all processes for the node's flag would have found the nodes of the original from a copy of its folder, which was bug 8.4.

**Test.** `TruthfulToolsTest.anUpThatIsKilledLeavesNoNodeThatDownMisses` holds `up` in that gap with two named pipes, and kills it. Before the fix it failed with "Still running after PT2M" and the coordinator's log. The tester's case passes its 40 tries.

**Cost.** One start of bash for each node.
