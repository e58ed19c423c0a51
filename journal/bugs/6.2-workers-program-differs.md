# 6.2: a worker's program was not the client's

**Found by** independent testers, which were models, at ca269c89, in eight cases.

**How it showed.** Fees that `ServiceLoader` found came to 0.0 for 5.0, from a module's `provides` or from the context loader. A resource in a hidden folder, or beside a launched source file, looked absent.
A child-first loader's class lost to its parent's, a folder's versioned class ran although the JVM ignores it, and so did a folder in `Class-Path` with no final slash. A class that was rebuilt under a running client ran in its new form.
A jar with an accent in its name failed every call on a worker with no locale.

**Cause.** A bundle was a list of jars and folders, read from the disk at the first call. Whatever else the client could find was left out in silence, so the worker answered "absent", and the answer was saved.

**Fix.** Where the worker can have the same thing, it now does:

- An entry of `Class-Path` or of a `URLClassLoader` is a folder only if it ends in a slash, and a folder has no versioned files.
- Modules' `provides` become lists of services, which are searched first (`ModuleServices`).
- A bundle is made for each pair of a loader and a context loader, and again after `addURL`.
- The supervisor gives a worker a UTF-8 locale if it has none. Escaping names in the cache would not do, since a resource's URL must lead to a file of its own name.

For the rest, the bundle carries the names that the client has and that stayed behind (`Unsent`, and a marked entry for each closed folder). The worker refuses the look-up where it happens, so a program that never asks runs as before.
That covers hidden and unreadable files, the folder of a launched source, the context loader, `--patch-module`, `-Xbootclasspath/a` and `provider()` methods. A loader that overrides how it delegates is asked which of two copies it really gives, and only a name for which that is not the bundle's is refused.
Refusing all such loaders would have been shorter, and would have stopped programs that a build tool launches. If a loader has its own `findClass` or `findResource`, nothing can list it, so every search that finds nothing is refused.

My first fix covered only `Cluster`, and a `main` that set a context loader under `run` still got 0 for 1. `ContextLoaders` now adds such names to a run's bundle at the first call that has them.

These names are part of identities. Otherwise the client with the plug-in would get the 0.0 that a client without it had saved. First answers go on covering the list of resources that the releases had, which the bundle carries if it differs.

The JVM does not give back a loaded class's bytes. So `Rebuilds` notes each class file's and jar's digest at `connect`, and counts what the system loader has that is newer than the JVM as replaced. The first call is refused if a replaced class is loaded, which the JVM's diagnostic command tells.
Times alone, which both testers suggested, would refuse a build that wrote the same bytes again, and one case's control does just that.

**Tests.** `SameProgramTest`. Without the fix it printed, as pairs of the client's answer and the cluster's, `1 0` for a hidden resource, a plug-in and a file beside the source, `25 75` for a rebuilt or versioned class, and `75 25` for a child-first loader.
The known-bug test for hidden folders expected them to be sent, which the manual rules out and 1.13 forbids. Its replacement expects the refusal.

**Cost.** `connect` reads the class files in the class path's folders once more, and each call looks at the thread's context loader. A new file beside a launched source reruns the functions that use libraries or reflection. Bundles that carry such names have format 8, and the others keep 7.

**A context loader that sees less** than the program's was at first ignored, since refusing all its calls would stop the common pool in a program that a build tool has launched.
The bundle now says so, and the worker refuses only the use: a call of `getContextClassLoader`, or a list of services that is found, outside loggers (`NarrowContext`).
Giving the worker's thread a narrower loader would be exact, but the write barrier and the inputs find a thread's program by that loader.
`NarrowContextTest` found the service and the resource without the fix, in a client and in `main`. The cost is a needless refusal, on such threads only, for a library that falls back on its own loader, or that `main` had set up already.

**Still open.**

- A `URLClassLoader`'s files that are rebuilt before the first `connect` are not noticed, since nothing says when the loader was made.
- Classes that an agent or a custom loader rewrites run as they are on disk.
