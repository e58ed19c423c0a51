# Two runs of the Strata model printed nothing

*What was added here after 02897ca5 describes [work whose code is not in this history](../work-that-was-set-aside.md).*

**The cause is not proven.** On 32 idle cores, [two of twelve runs](../a-short-run.md) were stopped after 30 s. There is no dump of either.

Two things changed soon after. [The cache of woven classes](program-cache-on-patched-jdk.md) had been off, so every library class was woven while its loading thread was pinned to its carrier.
And layouts went back to reading class files as resources, and not through the open jar that class loading uses. At ab108c9b, all of 33 runs on 32 idle cores then ended.

**[A deadlock in the worker](var-gave-nothing.md)** has since been found and fixed. It fits the cold run, after which the next was as slow as on a new JVM. It is less likely in the saved run, where no body runs.

**Another schedule.** `ZipFile.getInputStream` takes other locks inside the jar's own. A virtual thread that waits for one of those leaves its carrier, and keeps the jar's.
The next helper on that carrier loads a class, which pins it, and waits for the jar. Once every carrier is in that state, the jar's owner has none to go on with.
No initializer need be running, so the watch for their deadlocks says nothing.

**What guards against it.** `StuckCarriers` doubles `main`'s carriers when none has come free for a second in which the process has used almost no CPU. That ends such a wait for any lock, also a library's.
`StuckCarriersTest` builds that state by hand. The hang itself has not been seen again, so this is no proof that it was the one.

A layout's first search on a machine now reads the open jar again, because [what is kept](../kept-layouts.md) must come from the bundle's own bytes.
