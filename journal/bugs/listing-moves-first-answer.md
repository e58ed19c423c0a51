# Listing a class moves the key of a first answer that calls a library

**Found by** `ReleasedDoorsTest`, at its first run. The design had said that listing keeps first answers, since the list is in no lasting identity.

**How it showed.** With three more classes listed, 3 of 26 calls were refused on the folders of all four releases: two that call a library, and one that takes an `Object`.

**Cause.** The list is a resource too. `NamedClasses` takes each class that a resource names for one that a library may load, and the identity then covers all of it.

**Fix.** That search skips the lines that list a class. No release gave such a line a meaning, except for a Java agent, so those still count.

**What stays.** A line for a field of your own, in a package, has always named its class in this way, and must go on doing so. Adding one can have such a first answer refused as "from another build". It never gives a second answer.

**Test.** `ReleasedDoorsTest`.
