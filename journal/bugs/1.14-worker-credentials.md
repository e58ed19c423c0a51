# 1.14: a function could read credentials that allow `forget` and replication

**Found by** reading our own manual (item C27).

**How it showed.** Workers had the same key as coordinators, and a function can read any file that its worker can. With that key it could forget every result, or pose as a coordinator.

**Cause.** There were two kinds of certificate, for nodes and for clients.

**Fix.** There is a third, for workers (`net/Bearer`). It opens a worker's links to hubs and to other workers, and nothing else. `credentials` makes it, and `up` gives it to its workers.

**A wrong guess.** The dialling side first read the peer's certificate from the channel's pipeline after the handshake. When the peer closed at once, the handler had already gone.
The dialler now keeps the handler.

**Tests.** `AdmissionTest` tries each kind of certificate in each role, and `OperationsTest` tries the operator's commands with a worker's.

**What is left.** A worker that is given a node's credentials still starts, with a warning, since that is how every existing cluster is set up. Its functions can then read them.
On a cluster made by `up`, all nodes belong to one user, so its functions can read the whole folder in any case.

**Cost.** An upgrade needs new credentials to gain this.
