# 7.10: a worker's own trouble failed calls, or kept it from restarting

**Found by** an independent tester (a model) at ca269c89, in two cases.

**How it showed.** One of two workers had a full cache disk, and 28 of 400 calls failed with "No space left on device". A worker whose cache folder had been deleted never came back from its next crash.

**Causes.** A failure to write the cache became the call's failure, and the worker went on taking calls. And the supervisor repeated a command line whose `java` lay in the cache.

**Fix.** When a write to the cache fails, `CodeCache` tries a plain file of the same size, and drops every entry that is not in use if that fails too. The trial tells the disk's fault from the program's, since a program must not be able to send every worker away.
If there is still no room, the call stays without an outcome, and the worker leaves as a drained one does (`OwnTrouble`). Its next JVM joins only when it can write as much as the last one could not. Leaving in place would have needed a second way to undo every call under way, and a restart is one that is tested already.
Trimming itself needed a new folder, for which a full disk has no room, so it now only renames.

Before each restart the supervisor has the patched JDK checked, and built again if need be. A worker also hands back its calls and restarts within a second of losing its JDK, because a JVM opens its libraries and time zones late, and cannot even start a process without its own folder.

**Tests.** `WorkerCacheTest`. Without the fix, the call failed with "Cannot keep jars in", and the worker ran on in a damaged JDK.

**Cost.** A restart waits for one short JVM that reads the patched JDK, in place of a pause of 0.3 s. A cluster whose only worker has no room waits, where it used to fail.

**Later.** A call that had to run in a child process failed if the temporary folder was of no use, since the two processes met there. They now meet in `/dev/shm`, which the supervisor needs anyway.
Handing the calls back was the other choice, but then one crashing call would stop a whole cluster whose machines share that fault. `WorkerCacheTest` gives the worker a file as its temporary folder, and without the fix its log had "Cannot start a child process". With a folder that was merely absent, the test passed either way.

**Still open.** The worker's log gives the cause, but `health` does not name it. A call still gets an error if no child can start for another reason, such as a limit on processes.
A worker that was cut off while content was freed restarts on purpose (item C25), which loses no call. Names of freed content may be in running calls and in programs' static fields, so going on would need all that a restart does.
