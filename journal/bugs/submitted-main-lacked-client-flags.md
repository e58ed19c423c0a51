# A submitted `main` lacked a client's JVM flags

**Symptom.** A submitted `run` or `call` started without `client.args`, which has the ciphers and hashes optimized at once. It was found by reading, and its cost was not measured.

**Cause.** The flags for each command are chosen twice, in `bin/knotwork` and in `cli/local/Jvm`, and the file had been added only to the first.

**Fix.** `Jvm.commandFor` adds them. It also takes the main class, so `MainProcess` no longer cuts words off another command. The cluster tests start their clients through it, so they now use the flags that ship.

**Test.** `MainProcessTest`.
