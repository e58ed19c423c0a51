# Two runs of the Strata model printed nothing

**Cause unknown, and perhaps still open.** On 32 idle cores, [two of twelve runs](../a-short-run.md) were stopped after 30 s. There is no dump of either, and no test.

Two things have changed since. [The cache of woven classes](program-cache-on-patched-jdk.md) had been off, so every library class was woven while its loading thread was pinned to its carrier.
And layouts read class files as resources again, and no longer through the open jar that class loading uses. That shortcut had shown no gain, and let unpinned virtual threads queue for a monitor with pinned ones.

Afterwards, at ab108c9b, all of 33 runs on 32 idle cores ended. That fits a fix, but does not say which change made it. Eight saved runs of a smaller model before those changes, on a busy machine, had also ended.
Other analyses still read through that jar from virtual threads, so the same schedule may remain possible.
