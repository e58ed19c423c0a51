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

## Two real archives

That trial is now `verify/deploy/upgrade.py`. The second archive was a copy of the sources, with the version 0.4.0, `NEWEST` at 2, and `NextRelease`'s new field in six messages, built by Maven.

**Why it ran out of time.** The first trial's logs are gone, so this comes from repeating its shape. Nothing hung, but ten JVMs filled the three cores, and a third of their time went to the compilers.

| On three cores | Until all had joined | For each coordinator's restart |
| --- | --- | --- |
| The usual flags, beside another trial of five nodes | 59 s | 32 and 51 s, and a running node was silent for 4 s |
| Only the quick compiler, two shards and a third of the calls, alone | 13 s | 6 to 15 s |

These changes were not measured apart. A worker that is stopped also drains for up to its 30 s, and the trial stops nine. A run of a fixed size is either too short for slow restarts or too long afterwards, so a worker of 400 slots now joins to end it.

| Run, with the control leader and a worker killed in each part | Digest | Longest stall, in two trials |
| --- | --- | --- |
| An old client's, through an upgrade, the way back and an upgrade | Right | **7.6 and 5.5 s** |
| A new client's, through `finalize`, an old coordinator's return and a new authority | Right | 1.9 and 4.1 s |

**The goal of 5 s was missed both times, so the trial fails on three cores.** In the second, the new client's run also ran about 2,000 of its 98,760 calls twice, for a cause that was not looked into. In the first, answers paused only at the kills, which come while another coordinator is still starting. So three JVMs start at once, and two of five coordinators are out.

| Guess | Tried | Longest stall |
| --- | --- | --- |
| The model's own gaps | No fault | 1.5 s |
| The worker's lost calls | A worker killed | 1.6 s |
| A shard short of holders | Two coordinators killed, and then those and a worker | 1.9 and 2.0 s |
| The client waits on a node that is starting | The trial's sequence five times, with the client's sockets listed | 4.1 s once, with no change of its links, and otherwise at most 2.5 s |

At the 4.1 s gap and the two longest pauses of the trial, the logs show the same thing. The restarted coordinator, which is the control group's preferred leader, was handed the lead, gave it up at once "since the hubs do not reach this coordinator", and took it again 5 to 10 s later.
That makes three changes of leader within seven seconds, one of them to a cold and starved process. The same lines came once with no gap, so the cause is not proved, and it was not tried with a machine for each node.
One thing to try is that a member offers to lead only once the hubs have reached it for a while. `Leadership` now counts a new member as reached for its first 2 s. That would also change how a cluster forms, so it needs the fault runs.

## Old nodes after `finalize`

A tester, a model, paused an old hub, worker and client with SIGSTOP, finalized, and let them go on. Then it started the old coordinator on an empty folder, and on a copy from before. All were kept out, and a new client's digest was right.
Its longest stall was 12.4 s, with its only separate hub and half its workers frozen, and an image being built on the same cores.

- **Fixed.** The old hub still took the old client, and that hid the others' refusals. So it was told only that a majority might be down. `Outage` now keeps a refusal until the outage ends.
- Such a client waits until it is stopped, and the old hub, worker and coordinator keep trying. The worker logs two lines each time that the old hub takes it and sends it away.

## From c6f78b27, with users

Three coordinators, a hub and a worker went from the real archive by the changelog's steps, with a stop of 20 s on busy cores. Runs, the audit record and first answers stayed, and ordinary results were computed again to the same digest.
A revoked user and a replaced folder stayed shut out, and the excepted folder got in. All of that held through a rotation of those credentials, and a kill of every node.

## What stands in the way

- Nothing refuses a skipped release or a forgotten `finalize` yet. As the code reads, a build whose oldest level is 2 would mark a folder of level 1 as its own, and so end the way back. The release that first raises `OLDEST` must refuse such a folder.
- No stored format has two levels yet. The level is there to ask, and the test notices a changed number, but the first such change has to write its own conversion.
- The frozen description cannot see a field whose meaning changes, nor Raft's bytes.
- The test's second build is compiled from these sources. Once this release is out, the next one should also be tried against its real archive.
- A build with two levels makes its codecs twice at start. That was not timed.
