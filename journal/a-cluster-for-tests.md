# A cluster for a JUnit test

*What was added here after 02897ca5 describes [work whose code is not in this history](work-that-was-set-aside.md).*

## The problem

A test that calls functions as plain Java neither shares repeated calls nor checks purity. A lattice of 28 steps took 29 s, and a function that sorted its argument passed its tests and was refused on the cluster.

## Options

| Option | Verdict |
| --- | --- |
| Nodes inside the test's JVM | The write barrier needs the patched JDK, which the test does not run on. The checks would differ, which is the problem itself. |
| Nodes as ordinary Maven dependencies, started on the test's class path | Maven would settle our Netty, Jackson and Logback against the user's, and all of them would be sent to the worker as part of the program. |
| **The nodes' jars as resources inside one jar** | Nothing of ours is on the user's class path but the client. The jars are unpacked into the cluster's own folder, and a small host process starts the same temporary cluster that `run` does. |

The host ends when its input does, so a test that is killed leaves nothing either.

## What a real test showed

Our own tests opened the cluster in `main`, and passed. The first JUnit class, written as the manual shows, failed: it keeps the cluster in a static field, and a worker initializes the class of each lambda that it is sent. So the worker tried to start a cluster too.
On a worker, `Cluster.local()` now gives a cluster that is not connected, and any use of it is an error that says so.

A debugger may hold the worker for longer than the silence after which it counts as lost. With one worker that does no harm, and the test holds it for 8 s.

## Its start missed the goal

On 32 idle cores at 0a45c645, it was ready after 4.9, 5.3 and 5.3 s, against a goal of 3. The first start, which patches the JDK, took 7.0. A lattice of 28 steps then took 1.9 to 2.1 s as the first call.
The host, the nodes and the client start one after another, and none has a cache of classes. [A later timeline](from-exec-to-exit.md) found a larger cause, and it is now ready in 2.4 s.
