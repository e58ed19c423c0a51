# A client was refused for a counter that no function reads

**Found by** a tester (a model) who was set on the fix of [6.3](6.3-client-static-summary.md), which caused it.

**How it showed.** A class held a `Cluster` lambda and a public method that counted requests. Any function that called Guava was refused over that counter.

**Cause.** A serializable lambda puts its class's name in a string, and a class that is named in a string counts as one that a library may load and run.

**Fix.** For static state, a class that uses a `Cluster` does not count as such. Identities are unchanged, since those of first answers must be.

**Test.** `ClientStaticStateTest.aClassIsNoPlugInForHoldingALambda`.
