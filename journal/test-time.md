# Fitting the tests into two cores

Each row is `.ci/run` in a fresh clone, under `taskset` on two cores of a machine that was busy with other work (load 50 to 90, and briefly far more in the first).

| Version | Wall | CPU |
| --- | --- | --- |
| One module and one test class at a time, default JVM flags | 15 min 47 s | 22.7 min |
| Two modules at once, with only the quick compiler in Maven and in the tests' JVMs | 13 min 23 s | 14.6 min |
| Also two cluster tests at once, a cache of loaded classes for their processes, and the flags below | 9 min 4 s | 14.7 min |

The last row has 704 tests and the one before it 641. No assertion or size changed.

The quick compiler alone was wrong for TLS: the liveness test took 44 s, against 17 s. So tests get the flags that nodes get on a small
machine, which optimize only the hottest code, and it took 15 s. Those flags were wrong for the simulator (130 s, against 53 s), which keeps the default ones.

The cache at first was never written, and nothing said so: the JVM refuses a class path with a folder in it, and still exits with 0. It is now made from the jars alone.
