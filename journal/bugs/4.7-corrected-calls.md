# Corrected calls ran one at a time, and kept a client from giving up

**Found by** two testers, which were models, in the fix of [4.7](4.7-files-by-name.md) (a267d9ae). The release was right in all three.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A `map` whose calls asked about a file that only the user had took 19.5 s for 2.1 s. | A call was sent again only when its result was taken, and results are taken in order. | An answer is checked as it arrives, and the corrected call is sent early. It is checked again when it is taken, and the early call is used only if the corrections are the same. It is withdrawn with its original. |
| After one correction, an upload waited for ever for a cluster that had gone. | Each correction opened a patient stream, and never ended it. | The stream ends with its call. |
| A call that asked about 2,000 files was refused. | The list of its questions may have 64 KB, and every path was written in full. | A list that is too long is deflated. Shorter ones are written as before. |

**What we turned down.** The client could remember its corrections, and send later calls with them, which would also spare the first run of each. But a remembered correction goes stale when the file changes, and a worker then refuses a call that is right.

**Tests.** The three of `CorrectedCallsTest` failed before. Two items that wait for each other gave `[false, true]`, the client was still running after five minutes, and 5,000 files were "too many to check".

**Cost.** An answer with assumptions starts a virtual thread in the client, and its files are looked at twice. Corrected answers wait in memory, so none is sent early while a map's answers overflow to its temporary file.

**What is open.** The limit remains, now on the deflated list, so thousands of long random names still pass it. To remove it, the list would have to be stored as content, which the census must then keep alive.
A later look wrote no code either. The scheduler's thread reads the list to choose a key, and may not wait for content. One digest for each folder would fit, but a parent that then makes one of those files could no longer be seen to depend on its own change, and would save a wrong answer. A higher limit only moves the refusal.
A third look found no other way. An initializer's file that comes or goes has no fix, since a saved result does not say when its caller would first have used the class.
