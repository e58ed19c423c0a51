# One call mixed a freed first answer with its successor

**Found by** a tester, which was a model.

**How it showed.** `forget --first-answers --older-than 30s` freed an old rate that two open runs had used. Each asked for it again, and gave -7000 for a position and its hedge, which cancel.

**Cause.** A call keeps the salts that it was sent with, so nothing in it knows of a later cut.

**Options.**

| Option | Verdict |
| --- | --- |
| Have `forget` wait for open runs | A notebook never ends, and each new run uses the old answers too. |
| Have the shard stamp each new answer with its last cut | A cut from an early release, or from before a restore, is in no salt, so calls would fail for good. |
| Tell the workers | It needs a new message, and `main` would still mix. |
| **Have the client check** | Chosen. A mixed result may be saved, but it is older than the cut, so no later call gets it. |

**Fix.** `Origins` also has the date of the newest first answer, and both dates go to the client. After each retirement the client asks for the cut before it takes an answer whose dates differ. One that spans the cut fails, and so does a `main` whose answers together do. Other clients get a notice for that.

**Cost.** About 40 bytes on each answer that came of a first answer, and one query for each session. A call can fail although it never asked for the freed answer again, or although an earlier `forget` had dated that anew. The news of a retirement must reach the client before the mixed answer does, which only a delayed link between a shard and its hub could prevent.

**Test.** `DependantsTest.neitherACallNorAMainMixesAFreedFirstAnswerWithItsSuccessor`.

One `map` of a client still mixed across the cut, which has [its own entry](map-mixes-across-forget.md).
