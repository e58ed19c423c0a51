# A callee did without a jar that its caller had opened

**Found by** a tester, which was a model, in [the fix of the shared jars](shared-open-jars.md).

**How it showed.** A function, or `main`, opened its jar as a file system. A callee did not find that, caught the exception, and its fallback was saved. Two calls of one connection's `getJarFile` also gave two jars.

**Cause.** Each call has its own table, and only an exception that left the call was kept from being saved.

**Options.** Opening the jar at every miss would give another answer where nobody has opened it. Refusing every miss would fail the libraries that look for a file system and then read a stream.
A scan of the program for `newFileSystem` would miss an edit to `main`, which changes no function's key.

**Fix.** A miss asks the top-level caller, like a question about a file, so a call finds what `main` has opened. To open a jar and to end without one are both noted in the result.
A call or a process that would rest on both is refused, in whichever order they came. So is a first answer that ends without one, since it keeps no such notes.
A call keeps the `JarFile` that it was given until it closes that. Knotwork's own code gets the shared one again, so it can close a damaged or unused jar.

**A wrong first draft** noted the miss at once and took it back at the opening. Another call could have ended in between, with a miss that an initializer was about to mend.

**Tests.** Three in `OpenJarsTest`, each seen to fail without the fix.

**Cost.** The results of calls that open a jar by its URI carry a few more bytes, which the caller checks.

**By design,** a call may open a jar that its caller has open, where plain Java throws `FileSystemAlreadyExistsException`.

**A later find.** A tester saw that one initializer's miss refused every first answer on its worker. First answers now pass over those, so such an initializer does not find what `main` has opened for them. The last test of `OpenJarsTest` covers it.
