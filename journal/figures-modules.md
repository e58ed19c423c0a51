# Figures for the store and for values

These small benchmarks time one module each. They were taken after release 0.1.0, while the store and the encoding were being reworked.

## The store

    mvn -q -pl storage/store -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
    cd storage/store/target
    java -Xms256m -Xmx256m -XX:+AlwaysPreTouch -cp classes:test-classes:$(cat classpath) \
      dev.knotwork.store.StoreBenchmark /tmp 250 small 64 32

This loads 250 million 4-byte values with 64 MiB for recent results and 32 MiB for filters, checks every answer, restarts and forgets. It needs 12 GB of disk.
These are single runs on a busy 32-core VM, with all files in the page cache. Costs are CPU time for each result.

| Filters' budget | Results | Saving one | Absent key, 100 at once | Old key | Memory | Open files |
| --- | --- | --- | --- | --- | --- | --- |
| 1,024 MiB | 50 M | 0.45 us | 0.63 us | 7.5 us | 199 MiB | 92 |
| 1,024 MiB | 250 M | 0.50 us | 0.72 us | 8.6 us | 593 MiB | 108 |
| 32 MiB | 50 M | 1.1 us | 1.6 us | 8.3 us | 133 MiB | 58 |
| 32 MiB | 150 M | 2.1 us | 2.5 us | 10.4 us | 148 MiB | 83 |
| 32 MiB | 250 M | 2.5 us | 2.8 us | 10.6 us | 151 MiB | 106 |

Memory is the growth of the whole process. The restart took 0.1 s. With the filters out of the page cache too, an absent key took 60 to 100 us
on this VM's disk. [The journal](index-budget.md) has more.

## Encoding values

Medians on a 32-core AMD EPYC that was busy with other work, JDK 25. After `bin/test`, run
`sample.values.ValuesBenchmark` on the test class path of `knotwork-values`.

| Step | Time |
| --- | --- |
| Encode and hash `(Model(long, int, int), long, int)`, at most 28 bytes for the stress model | 152 ns |
| Decode those arguments | 128 ns |
| Encode and decode a `double` result, 9 bytes | 33 ns |
| Encode, and decode, 2,000 doubles | 2.7 us, 1.3 us |
| Check after a body that an argument of 2,000 doubles is unchanged | 3.9 us |
| The same for deeply immutable arguments | Nothing |
| `Ref.get()` once fetched | 9 ns |
| Pass an exception up one call | 31 us |

## Replication

`ReplicationBenchmark` runs five coordinators and six groups in one JVM, with real TLS and syncs and replicas that do nothing. Its
last argument is the MB/s to offer. [The journal](three-writes.md) has its figures.

    mvn -q -pl storage/replication -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
    cd storage/replication/target
    java -Xmx4g -cp classes:test-classes:$(cat classpath) dev.knotwork.replication.member.ReplicationBenchmark . 9300 110

## Pauses

A coordinator that stopped or returned paused runs for 0.2 to 0.5 seconds, or for 0.9 if it led the control group, on a heavily loaded machine.
On a busy machine with 7 million results, gaining stripes paused calls for 5 seconds from one stripe to two, and for 7 from two to four.
When a partition took eight workers, a hub and two coordinators one by one, one call of 48,000 took 12.3 seconds.
