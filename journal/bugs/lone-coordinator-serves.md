# A lone coordinator at a member's address answered for the cluster

**Found by** an independent tester, a model.

**How it showed.** A coordinator was started on an empty folder without `KNOTWORK_CLUSTER`, at a member's address. It founded a cluster of one, saved calls got second answers, and `health` said healthy.

We reproduced it on ca269c89, where all 200 saved calls got second answers. With the fix the stray stopped, and none did.

**Cause.** Nothing told it from a cluster that was meant to be alone. Its former peers kept calling it, and it only refused them.

**Fix.** A caller now says whether it has joined a cluster. A lone coordinator that is called by such a member, with the same credentials, stops with an error that gives the remedy. On an empty folder it waits 2 seconds for such a call before it founds anything.

The tester suggested a cluster id on links. That would protect hubs that have known the real cluster, but a new client or worker would still be served by the stray's own hub. Stopping the stray covers all of them.

**Test.** `RefusalTest.aLoneCoordinatorAtAMembersAddressStops`.

**Cost.** The first start of a cluster of one takes 2 seconds more. The protocol between coordinators is version 6.

**Still open.** While no real member calls it, because all are down or cut off from it, the stray serves, and hubs that outlived the real cluster will use it. It stops when the first member returns.
