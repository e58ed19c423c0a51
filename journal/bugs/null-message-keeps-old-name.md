# A saved message for a null kept a parameter's old name

**Found by** a tester, which was a model. After a rename, a result still said `because "trade" is null`.

**Cause.** The JVM takes that name from the class file, and no identity covers the names of local variables.

**Fix.** The patched JDK reports each read of such a message. The call then has a digest of its function's variables' names among its assumptions, which pass to its callers (`NullMessages`). Another build is sent on to a key of its own.

| Rejected | Fault |
| --- | --- |
| To put the names in every identity | Any function can throw one, so every rename would run everything again. |
| To note it in the stamp | A stamp holds for all that the worker's copy of the program does later. After one bad trade, any edit would run the rest of the night again. |

**What it broke.** The digest was first of all class files. A tester showed that an unrelated edit then made such a call draw again, beside a first answer that came of its old draw. A rename in its own code [did so too](logged-null-draws-again.md).

**Test.** `NullMessagesTest`.

**Cost.** Such a call and its callers run again after any rename in the code that they reach. So do a worker's later results if the message was read in an initializer, on another thread or before a cache was filled. A first answer keeps its message.
