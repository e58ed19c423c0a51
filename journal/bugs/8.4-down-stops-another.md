# 8.4: `down` stopped another cluster, and `up` lost a port

Found by independent testers, which were models, at ca269c89 (`operations/down-stops-other-cluster`).

**How it showed.** `down` on a copy of a running cluster's folder stopped all the nodes of the original. With many clusters starting at once, one `up` also failed for a port that it had chosen.

**Causes.** `cluster.json` holds each node's process and folder, and both were believed wherever the file lay. A port was free when it was chosen, and bound seconds later.

**Fix.** Reading the file drops each process that does not belong to the folder that it was read from. A process belongs if its recorded folder is that one, or if that is its working folder, which follows a rename. So `up`, which stops surplus nodes, is mended too.
A process that chooses a port holds the UDP port of the same number until it ends, and no other chooses one that it cannot hold.

**Tests.** `TruthfulToolsTest.downStopsTheNodesOfARenamedFolderAndNotThoseOfACopy`, which failed before. `PortsTest` needs a new parameter, and so could not. The race itself was not reproduced.

**Cost.** None.
