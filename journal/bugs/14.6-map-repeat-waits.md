# A call that a map makes again waits behind its later items

**Found by** a tester, which was a model.

**How it showed.** A consumer threw to stop a search whose later items were very long. Where the due call had to be made again, the map gave one result or none in 25 seconds.

**Cause, from reading.** The call was sent as a new job, behind all later items. It could wait at the window, and nothing urged it.

**Fix.** `LambdaMap` sends that call past the window, and urges it for as long as it waits, also while it waits for room. The same holds for each correction of a call, by which a client confirms what a first answer rests on. A correction never waits at the window, since it takes the place of a call that had room.

**What failed.** The first version withdrew the later calls if a result held a captured object, and sent them anew. The item that was due then waited behind withdrawn ones that never ended, in two runs of two. The second left corrections out, so the tester's search with a first answer still gave one result of four.

**Tests.** The two in `ClusterMapTest` whose names end in `DoesNotWaitBehindLaterItems`.
