# A node that dialled many peers at once fell silent on its open links

**Found by** our own `AdmissionTest.aCrowdThatConnectsAtOnceIsAllAdmitted`, which failed twice on a machine with a load of over 100.

**How it showed.** Of 200 links that one loop opened, some were closed again. The first failure gave only the caller's view, "closed the connection". The second gave the server's: "silent for 4 seconds".

**Cause.** A server signs and verifies on two other threads, but a caller did it on its loop. Netty handles all ready sockets in one go, so the loop sent no heartbeat until the last handshake was done.
A hub dials every coordinator once for each shard, so a starved one could lose the links that it had just made.

**Wrong guesses.** From the first failure I blamed [a limit on the first byte](slow-first-byte-dropped.md), and fixed that without having reproduced anything.
Then I moved the caller's signing to other threads, and it still failed. A profile showed that a third of the work is the key for the first message, which Netty makes when the socket connects.

**Fix.** Two threads do all of a caller's part. They begin the handshake before the socket is opened.

**Test.** The same one, unchanged. Keeping the JIT from the curves' `mult` methods, with `-XX:CompileCommand=exclude`, makes it show at will: it failed six times of six before, and passed three of three after.

**Cost.** A dial passes between threads a few more times, and makes its key even if nobody answers.
