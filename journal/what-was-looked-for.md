# A result depends on what was looked for

## The problem

A function that called a large library had every library and every resource in its identity. So a new version in `pom.properties`, or an unused JDBC driver, ran all 557,589 calls of a VaR model again.
What a function looks for is known only once it has run, which is too late for its key.

## The design

[Stamps](machine-inputs.md) already solve that for the environment, and now have a second part. It lists all that the program has looked for on that worker, found or not, with a digest of what those names find.
A caller whose own digest differs derives another key. It also adds the list to its own, so a parent depends on what its callees looked for elsewhere.

| Question | Answer | Why |
| --- | --- | --- |
| Which functions? | Only those whose identity covered all libraries or all resources, and only that kind (`Sought`) | With one stamp for the whole program, a pure function would run again after an edit that it had always survived. The stress model's results would also have grown. |
| Which libraries stay in the identity? | Those that the function plainly calls, and what they refer to | An upgrade of Strata then costs no second lookup for each call. Any other library counts once a class of it has been loaded or missed. |
| How do the names fit in 255 bytes? | Each has two bytes, under two for its folder. Past twelve, the whole folder counts. Services and libraries are widened last. | Strata looks for each of its configuration files in three folders. The code of a folder lets any worker widen a list whose names it has never seen. |
| First answers? | They are as they were, and so are their callers' ties to them. | Their identities may never change. |

The loader is not the only way in. `new URL(resource, "other.csv")`, a scanner's `JarFile` and `Package.getImplementationVersion` all pass it by.
So the patched JDK also reports each lookup in an open jar, each listing and each use of a manifest, and the check of files reports what is read in a program's folders (`Lookups`).
Where no name tells what was seen, everything counts, as before. That is so for a listing, a folder's URL, a jar that is read as a plain file, and native code.
A JVM that is not patched cannot see those, and keeps the whole identity.

## Options that were not built

| Option | Why not |
| --- | --- |
| Leave `META-INF/maven` out of the identity | A function may read its version there, and the driver would still count. |
| List resources among the environment's entries | Past 123 entries a stamp stands for every variable and property, so two analysts would share nothing. |
| A Bloom filter of 256 bits | With 60 lookups, one unrelated edit in five would run everything again. This is by arithmetic. |
| Store the list as content, and name it in the stamp | A stamp is checked on the scheduler's thread, which cannot wait for a fetch. |

## Costs and limits

- Such a result is longer by 10 or 11 bytes, and by 4 for each folder and 2 for each name. This was not measured on a real model.
- After an edit to a resource that is read, each call takes two lookups, since the first key leads to the old result.
- A worker digests each resource of a new jar once. The machine keeps those digests.
- The JDK reads every jar's manifest to see whether it has versions. That read is told by its method's name and left out, or every new jar would count.
- A library that lists a service, as `DriverManager` does, really has looked for the new driver.
- `knotwork explain` still prints the identity that covers everything, and `diff` can only say that a function runs again if the program looks for what has changed.

`LookedForTest` edits a jar and a folder under each way of reading them. `LookedUpTest` checks that no widening loses a name.
