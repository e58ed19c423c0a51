# 15.2: `diff` said that a kept first answer runs again

**Found by** a tester, which was a model, after a jar gained a list of caches.

**Cause.** `diff` compared the plain identities, and the cluster goes by the lasting ones.

**Fix.** It compares the lasting ones, and says when a call [will be refused](11.5-second-answers.md).

**Test.** `OneFirstAnswerTest` compares what `diff` says with what a cluster does.
