# What a result costs the client

## The problem

A map's consumer runs between two results, and may change a setting on which the later calls depend. So the client looks at every setting before it hands over each result.
In [the third night](where-the-nights-time-goes.md) that took 3.5 µs, and 80 million results then take 280 s whatever the cluster does.
`TopLevel` showed the same on one machine: a range cost the client's thread 0.15 µs a result without a consumer, and 2 µs with one. Nearly all of it was a lookup by name of each system property and each security property.

## Options

| Option | Verdict |
| --- | --- |
| Look less often | A result could be handed over after a change. |
| Count changes in the patched JDK | A `Cluster` client runs on a plain JDK, whose `Properties` keeps no count. |
| Put a counting table in place of the JDK's | Views that a program has taken would go on changing the old one. |
| Prove from the bytecode that the consumer changes nothing | It fails for any consumer that calls a library. |
| Compare the nodes of the two hash tables | Chosen |

## Why it sees every change

Both sets of properties are a `ConcurrentHashMap`. `PropertySnapshot` notes its table, each node with its place, and each node's value. A changed value is another object in its node. A removed entry's node is no longer in its place.
If every node is still there, an added entry changes the size. Growth changes the table. These hold for any route, such as an entry's `setValue` or a view's `remove`, since the test reads what all of them write.

A failed test only leads to the old lookups by name. So does a table that cannot be read: a subclass, a bin that has become a tree, or a JVM without `sun.misc.Unsafe`.
The snapshot is taken before the lookups that vouch for it, so a change by another thread fails one or the other.

A plain JVM prints a warning at the first use of `Unsafe`. So a process takes no snapshot until it has made 500,000 lookups by name, which cost it about a second.

## Figures

`TopLevel` with 1.2 to 1.5 million calls, on six cores of a busy machine. Each figure is the client's thread for one result of a range with a consumer.

| Build | µs |
| --- | --- |
| 5022a272 | 1.81, 1.96, 2.12, 2.07 |
| With snapshots | 0.58 |
| The same, with the snapshot's arrays in locals | 0.43, 0.48 |

That is a floor of about 36 s for the night on this machine, and 60 s on the night's slower one. Of what is left, by a profile of the second row, a third is the nodes, a tenth the JDK's list of providers, and a fifth the run's record.
By hand, a consumer that changed a security property at result 600,000 was refused at the next result, and so were one that set a system property and one that removed it through a view.

**A wrong turn.** A guard against subclasses turned the snapshot off for good, since the JDK's security properties are one. Nothing failed, and the map was as slow as before. The test that this JDK's own tables can be read caught it.

## The consumer that stood still

The same thread got nothing for about 100 s of that night. We suspected that the oldest call could lose its place, and read the queues at the control leader, the hubs and the workers. Each is first in, first out, and a stretch that is given up goes to the front.

A worker's histogram gave a likelier cause. It had 57,000 top-level calls under way while it ended about 2,000 a second, so **the mean call lived for 28 s.** Its window was full of claims that waited at the slowest shard, and each kept a map and its ancestors waiting.
A tree of ten levels meets such a shard several times in a row, so 100 s is that distribution's tail. Urging a call helps only on its worker, where it did not wait. We did not reproduce the stall, and changed nothing for it.
With the consumer at 0.5 µs, the 25 million results that gathered behind that call would take 12 s and not 88.
