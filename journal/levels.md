# Levels: two releases on one cluster

**Problem.** Every upgrade took a full stop, and runs had to end first. `Wire` hashed the fields of all messages into its greeting, so one new field split the cluster, and Raft's greeting compared
the numbers of three stored formats. Three releases all called themselves 0.2.0. At c6f78b27 the stop took 14 s, and every call then ran again.

## How a message changes

| Option | For | Against |
| --- | --- | --- |
| Records that carry their length, and readers that skip what they do not know | No level is needed on the wire. | A byte or more in each nested record. A new field gets through or not by which build its hub happens to run, so new behaviour is half on before the operator has agreed to it. |
| Each link agrees on a level in its greeting | Nothing is shared. | The same half-on state. Hubs pass sections and lanes on unread, so bytes written for one link arrive over another. |
| A level for the whole cluster, to which each link switches in mid-stream | The reader knows the level. | Frames overtake each other (`Intake`), and are relayed as bytes, so there is no one place in a stream for the switch. Closing all links at `finalize` would work, at the price of a stall. |
| **Chosen:** writers use the cluster's level, and each message says which level it has | Relayed bytes stay readable, and nothing has to switch together. Below the new level the bytes are exactly the old release's, which a test can compare. | A message of the old level can arrive just after `finalize`. |

Only the last was built. The level costs no byte: it goes in the four spare bits above the 31 of a record's tag, until level 17. Claims, commits and the other forms that are coded by hand carry none,
so the hot path has no new instruction. They change by taking a new tag.

The codecs were already made by reflection, so a field's level is one annotation, and the codec of each level leaves out what it lacks. Shapes now have the components' names in them, since swapping two longs used to pass unnoticed.

A server keeps the level in a static field. A client cannot, since one JVM may use a finalized cluster and one that is not. So a link also has a level, from the welcome and then from the directory.
The first draft took it from the directory alone. A client sends `Open` before that arrives, so a new field of `Open` would have been dropped for a whole release.

## Where the level lives

It is a row of an existing kind in the control log, so the log's format stayed. A log without one is new or from before levels, and takes the newest.
`finalize` polls every hub for the builds behind it, and writes the row if all have one level. A process that slips in between is turned away when it hears the directory.

An old coordinator must not touch newer data. Three things stop it: the file `level` in its folder, which is written before anything at that level; Raft's greeting; and the row itself, which halts a member that applies it. Machines of later stripes have no control log, which is why the file exists.

Old clients block `finalize`. Serving them afterwards would need a level for each link at every hub, and answers are relayed in blocks that the leader wrote.

## Keys

Keys do not depend on the level, so an upgrade keeps all results. The number that was already in every ordinary identity became `Rules.EDITION`, and is now also part of the text by which runs are matched to workers, beside the JDK.
One number does both, so nobody can change the keys and forget the pinning. Without the pinning, a stolen task's key would be made under one edition and its result under another.

The price is that an open run needs some old workers until it ends. Letting one worker run both editions would need two copies of the weaver and the guard in one JVM.

## From c6f78b27

The keys had changed since that release, but the folder's format was still 4, so the gate for unfinished calls let its folders through, against the manual. The format is now 5. With the real release, on three coordinators:

| Step | Result |
| --- | --- |
| This build on a folder with 12 unfinished calls | Refused, and the folder was unchanged. It is now a fixture. |
| c6f78b27 again | It finished them. |
| This build | Up in 7.8 s, with the same 98 and 97 results and both runs. The program printed the same digest. |
| c6f78b27 on the converted folder | Refused, naming the formats. |

## Stalls

`RollingUpgradeTest` has three coordinators, a hub and two workers, here all on three cores. A stall is the longest round of 12 nested calls.

| Run | Longest stall |
| --- | --- |
| Upgrade, way back and upgrade, with the control leader and a worker killed in each | 3.2 s |
| The same with a new authority, with those kills in the first two and in the rotation | 2.7 s |
| Through `finalize` and a coordinator's restart | 1.2 s and 1.1 s |

Two real archives were also tried, 0.3.0 and a 0.4.0 with two changed messages, with five coordinators, two hubs and three workers on three cores under `stress --sleep`. All seven servers and one worker
had been upgraded, and the run was at 68%, when the trial ran out of time. So it gave no digest and no stall.

## What stands in the way

- No stored format has two levels yet. The level is there to ask, and the test notices a changed number, but the first such change has to write its own conversion.
- The frozen description cannot see a field whose meaning changes, nor Raft's bytes.
- The test's second build is compiled from these sources. Once this release is out, the next one should also be tried against its real archive.
- A build with two levels makes its codecs twice at start. That was not timed.
