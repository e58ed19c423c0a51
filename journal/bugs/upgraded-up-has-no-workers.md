# `up` could start no worker in a folder from ca269c89

**Found by** a tester model. [The refusal of a node's key on a worker](revoked-user-got-in.md) caused it. That release's credentials have no `worker` folder, so `up` converted the coordinators' folders and then failed, with advice that had no effect.

**Fix.** Those credentials kept no authority's key, so a worker's cannot be added. With all nodes down, `up` puts them aside and makes new ones. The changelog has the step for other clusters.

**Test.** `LocalOptionsTest.credentialsThatHaveNoneForWorkersAreMadeAnew`.
