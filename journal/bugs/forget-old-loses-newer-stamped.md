# Forgetting one user's old result loses another's new one

Found by a tester, which was a model. **It is open.**

**How it shows.** London calls a simulation that uses a random number and the default zone. Tokyo later makes the same call, and gets a result of its own. After a `forget` of London's alone, Tokyo's call runs again and gets another number.

**Cause.** Tokyo's result is under a derived key, which a caller learns only from the stamp of the result under the plain key. Once that is forgotten, the newer result is on disk but out of reach.

**A fix, untried.** Have a result under a derived key keep that stamp alive, or look for the derived key before running the body.

**Test.** `KnownSharingBugsTest.forgettingOneZonesOldResultKeepsAnothersNewOne`, which is expected to fail.
