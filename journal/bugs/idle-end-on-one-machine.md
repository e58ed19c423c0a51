# Runs on one machine ended with idle cores

- **Found by** timing main in turn with 6d27e7b0. It was in no release.
- **How it showed.** A call cost no more CPU, yet a tenth fewer were made. The cores stood idle for half a second as each run ended.
- **Cause.** Since 20c425de a worker stays patient until its last few top-level calls, so the last parents' results wait for company.
- **Fix.** On loopback a deal ends with the backlog, as it did before. [The runs](../one-machine-beside-the-peer.md#less-cpu-and-yet-slower) show no cost.
- **Test.** `FairDealTest`.
