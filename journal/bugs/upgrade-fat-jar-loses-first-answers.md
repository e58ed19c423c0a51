# Rebuilding a fat jar against the new API replaced its first answers

**Found by** a tester, which was a model, after the first landing.

**How it showed.** A first answer read 4.25 under ca269c89. After the upgrade, and the rebuild that it demands, it read 9.99. It hit each first answer that covers resources, such as
one that calls a large library.

**Cause.** `knotwork-api.jar` holds its `pom.xml` and `pom.properties`, which name the version. In a fat jar they counted as the user's resources.

**Fix.** Leaving them out would have changed the saved keys too. So the [relay](caches-list-loses-first-answers.md) has one more step, in which those two files have the digests that they
had in release 0.1.0. New answers are saved under that identity as well, so later releases find them.

**Test.** `FirstAnswerEditsTest.norDoesANewerApiInAFatJar` printed another random number before the relay.

**Cost.** One more call for each new first answer of a fat jar that covers resources, and one more pass over that jar on each worker.

**What cannot be recovered.** Maven packs the user's own `pom.xml` too, and a manifest may name `knotwork-api-0.1.0.jar`. Both change with the version of Knotwork, both are the user's
resources, and only their digest was saved. To keep such answers, run the old jar as it is, or keep the bytes of those two files and raise the version from outside them.

**A related loss: the `lib` folder in place of the client jar.** The installation's libraries were left out of a client's program, but not Knotwork's own jars. The stress model then counted as the user's code, and its list class joined the identity of each function that takes a `List`.
The live page's files and the command's own were resources too. So the swap replaced first answers on any cluster. `OwnFiles` now leaves out the command and the modules of its version that lie beside it, and `BundleTest` has the test.
The first version left them out always, and `DistributionIT` caught that: `knotwork stress` is itself a client with that class path. They now stay if there is nothing else.
An old answer that was saved with `lib` on the class path, which no manual proposed for clients, is now [refused](upgrade-unlists-cache.md) if its identity held those files.
