# An old `forget`, or an old coordinator, freed first answers

**Found by** a tester (a model) who was set on the fix of [1.9](1.9-first-answers-forgotten.md).

**How it showed.** In a rolling upgrade the new `forget` said that it had kept the first answers, and the shard that an old coordinator led had dropped 19. The old command, run against a new cluster, dropped all.

**Cause.** The fix changed what a ticket means, and left the version of the messages alone, so the two releases still linked.

**Fix.** The version is raised, and the releases refuse each other and say so.

**Test.** The tests of links between versions were there already, and no test can know that a meaning has changed. The tester's two scripts, which run the real ca269c89, were run again.

**Cost.** The upgrade needs all nodes stopped, and clients rebuilt against the new jar.
