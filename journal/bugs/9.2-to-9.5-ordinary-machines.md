# 9.2 to 9.5: Nodes did not start or connect on ordinary machines

**Found by** a tester, which was a model, from other systems' public reports. None gave a wrong answer.

| Bug | Cause | Fix | Test |
| --- | --- | --- | --- |
| 9.2. After the JDK was replaced under a running worker, it could start no child process. | The patched JDK linked to the real one's `jspawnhelper` and native libraries. | It copies the helper and the libraries of the JVM, the network and management. The others stay links, since they find their own dependencies from where they really are. | `DistributionIT` checks the helper. The tester's case passes once its client is given the old JDK too, which a run now needs. |
| 9.3. A coordinator touched 1.6 GB under a limit of 1 GB that systemd had set. | The launcher read the limit of only the root and the leaf of its control groups. | It reads each group up to the root. | None in the suite. The tester's case went from 1,644 MB to 140. |
| 9.4. Only a name's first address was tried. | `InetSocketAddress` takes one. | A dial goes on to the next address if nothing has answered. | `SickNodesTest` |
| 9.4. A silent name server ended a run. | A look-up had 2 s, and the resolver waits 5 for each server. | It has 16 s. That would hold up a worker that is changing hub, so a name that is known gets 200 ms and then keeps its old addresses. | None in the suite. The tester's case passes. |
| 9.5. Choosing a collector stopped every command. | Our flags always chose the parallel one. | The launcher takes that back if any variable chooses another. | `DistributionIT` |
| 9.5. `-Xms256m` or `-verbose:gc` stopped the first run, and `KNOTWORK_STRIPES` stopped `cache-classes`. | Helper JVMs inherited those. | They get none of them. | `DistributionIT` |

An empty `KNOTWORK_CACHE` or `KNOTWORK_MARKS` now counts as unset. If `/tmp` is mounted `noexec`, a node unpacks its native transport into the cache. Neither has been tested.
