# An unset `user.timezone` was read wrongly

**Found by** a tester, which was a model, in [the fix of the zone](zone-property-ignored.md).

**How it showed.** `main` read null after a call had used the default zone, and a function read `Etc/UTC` before anything had used it. Plain Java has it the other way round.

**Cause.** The JDK fills in the property at the first use of the zone. That is a change of global state, and no result says whether its call made it.

**Fix.** While the property is unset, the authors' code may not read it in a function, nor in `main` after a call or a map. The error names `ZoneId.systemDefault()`.
Noting each use of the zone in each result would be exact, but would slow every program that formats a date, and first answers keep no such notes.
Libraries may still read it, since Joda-Time and Commons Lang do so as they start, and either value names the same zone.

**Test.** `LateSettingsTest.aReadOfTheZonesPropertyThatACallMayHaveFilledInIsRefused`, seen to fail without the fix.

**Cost.** A read of one field at each look-up in a `Properties`, and in `run` a comparison of the name.
