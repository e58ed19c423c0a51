# A busy caller was dropped before it had spoken

**Found by** reading, while we looked for the cause of [another failure](dials-silence-a-loop.md). We took it for that cause, and it was not.

**How it showed.** A socket that sent its first byte 6 seconds after it had connected was closed.

**Cause.** A listener dropped a socket that had sent nothing for 5 seconds, guessing that it was a stranger's. A starved caller can take that long. Nothing needed the guess, since a full lobby already drops its silent sockets first.

**Fix.** A socket has the same 20 seconds whether or not it has spoken.

**Test.** `AdmissionTest.aCallerThatIsTooBusyToSpeakAtOnceIsAdmitted` failed with "Remote host terminated the handshake".

**Cost.** A stranger's idle socket is kept for 20 seconds in place of 5. There are still at most 1,024.
