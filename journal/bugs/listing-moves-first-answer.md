# Listing a class moves the key of a first answer that calls a library

**Found by** `ReleasedDoorsTest`, at its first run. The design had said that listing keeps first answers, since the list is in no lasting identity.

**How it showed.** With three more classes listed, 3 of 26 calls were refused on the folders of all four releases: two that call a library, and one that takes an `Object`.

**Cause.** The list is a resource too. `NamedClasses` takes each class that a resource names for one that a library may load, and the identity then covers all of it.

**A wrong first fix.** That search skipped every line that lists a class, in the belief that no release gave such a line a meaning. Every release did, for a class's static fields and its initializer's reads. So the fix moved the keys of unchanged programs that list a class of their own, and no fixture had one. A draft of the changelog showed it.

**Options.** One keeps the lasting identity, and also looks under those of shorter lists. But an older build can still be making answers under such a key, so two builds could each serve their own. The other leaves listed classes out of the lasting identity, and only looks under the keys that counted them. Nothing writes to those any more, so there is no race. It was taken.

**Fix.** `Catalog.lasting` overlooks the lines that list a class. All other catalogs count them as before, since they shape the keys of some arguments. A first answer is also looked for as each release keyed it, for the list as it is and before each of its last classes was added. So new lines belong at the end. One that is put earlier can have an old answer refused.

**What stays.** A line for a field of your own, in a package, has always named its class in this way, and must go on doing so. Adding one can have such a first answer refused as "from another build". It never gives a second answer.

**Test.** `ReleasedDoorsTest`.
