# Jars as real files, prepared once

**Problem.** Release 0.1.0 repacked each jar into its own format, kept it on the heap, and gave resources a made-up URL
scheme. Strata turns a resource's URL into a URI and back, which lost the scheme's handler. It logged the failure, went
on without its table of currencies, and rounded 1234.5678 dollars to 1235.0. The repacking also ran at every start.

**Options.**

- Registering the scheme for the whole JVM would have mended Strata alone. Code that asks for a `JarURLConnection`, opens
  a zip file system or looks at its code source would still differ. It was not built.
- Real files give the JDK's own `jar:` and `file:` URLs, so there is nothing to imitate. This was chosen. The price is
  that workers now need a folder, and a way to trim it while any process may still open a path in it (`CodeCache`).

**What is done once.** A jar is hashed and indexed by the first client that sees it, and recognised afterwards by its
inode and times. The index travels with it. One round trip asks whether the cluster has all the jars. Woven library
classes are kept on each machine's disk, under a digest of all the libraries, because weaving reads supertypes.

Sending identities from the client was planned and dropped. Once libraries were no longer read
([identity and libraries](identity-and-libraries.md)), the analysis was short, and a cold client would have done serially
what workers do side by side.

**Measured.** An edited jar of one class with 101 MB of unchanged libraries in 29 jars, using Jackson, Guava and Commons
Math, from the start of `knotwork run` to its exit. Two workers shared a machine of 32 cores with a load of 16 to 19.

| | Runs | Wall time | Client's CPU | Client's memory |
| --- | --- | --- | --- | --- |
| 0.1.0 | 3 | 5.2 to 6.4 s | 24 to 37 s | 1.6 GB |
| Now | 5 | 1.5 to 2.1 s | 4.7 to 6.3 s | 0.3 GB |

The parts were not measured one by one. The target was 1.5 s, which only the best run met. In a trace of a 2 s run at a
load of 42, 0.5 s passed before the first class of picocli, whose old class files the JVM cannot cache, and 0.2 s in it.
Connecting took about 0.4 s, the program's own Jackson 0.3 s, and the calls 0.35 s. Reading the jar now overlaps with connecting. From a client that is already running, a new version
reaches its 200 answers in a median of 0.45 to 0.58 s.

**Not done.** A fat jar is copied, hashed, indexed and uploaded whole after each edit. Only its weaving is shared. Cutting
it at entries would mend that.

**The system loader.** Replacing calls in the program's bytecode would miss those that the JDK makes for it, as in
`ServiceLoader.load`. A custom system loader would turn off the JVM's cache of classes. So the patched JDK asks
`ProgramLoaders`, which looks at the stack. On a worker the JDK's own look-ups still get the real loader, since their
results would be shared by every program.
