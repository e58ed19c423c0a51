# 9.1: A worker's JDK gave another answer than its caller's

**Found by** a tester, which was a model, from public reports of a change to `DecimalFormat` (JDK-8369050).

**How it showed.** With 25.0.1 on the cluster and 25.0.3 on the client, half a cent was rounded to `0.00` where plain Java gave `0.01`. The answer was saved, and was still served once the cluster had been updated.
Those two JDKs also have different zone rules, 2025b and 2026a, and that refused even a function that used only UTC.

**Cause.** An identity covered only the feature version, 25, and any worker took any call.

## The fix

A JDK is named by its vendor and full version (`values/Jdk`), since vendors put one change in different updates.

| Part | How |
| --- | --- |
| Saved results | An ordinary function's identity covers the caller's JDK. Two JDKs so share no key, and hence no claim, cache entry or failure. |
| Dealing and stealing | A worker's `Hello` and a run's `Open` name their JDKs. A hub tells a worker only of the runs that it may serve (`hub/Workers.serves`), so it never enters the others' markets. The worker's scheduler is unchanged. |
| Scattering and lost work | These go to workers that have not asked. Hubs report their slots by JDK, and the control leader and the hubs weigh only those that suit the run. |
| A new leader | The control log has each run's JDK, and those that workers have had lately. |
| Child processes | They start from their worker's patched JDK. Any process that loads a program for a caller with another JDK refuses it, so a gap in the routing gives an error. |
| No worker suits | After 5 seconds the calls fail with both remedies (`MissingJdk`). They wait while there is no worker at all, and for a minute after the last one with that JDK has gone. |
| Zones | One JDK can have two editions of the rules where a system's package supplies them. That still refuses, but not for a zone with a fixed offset. |

## First answers

Their identities do not cover the JDK. We first thought that this was enough. But their stamps held the edition of the zone rules, so an update replaced every first answer of a program that had used a time zone.
A new first answer's stamp leaves out what an update can change (`JdkUpdates`).

Released commits saved stamps that are digests, from which no edition can be read. There are few editions, though, so they can be tried.

| Option | Result |
| --- | --- |
| Accept a stamp that fits the caller under any edition | We built this first. It misses the answer of a second zone or locale, whose key was derived from the old edition. It also prefers an old edition's answer to one that the caller's own edition already has. |
| Repeat the whole look-up as a caller with each other edition | Chosen (`Function.underOtherEditions`). It happens only where nothing is found, and only for a function that has met such an old stamp. It takes ten look-ups for each year since 2025, once for each call. |

The same cannot be done for an old stamp that holds `java.version`, `java.home` or `JAVA_HOME` because the program read it, or for the security providers of another vendor. Such an answer is safe once this release has been asked for it.
Until then it was replaced in silence, with no test, and so was one stamped with the last bits of `Math`. Now a call is refused if it finds nothing and its own look has passed over such a stamp (`Relay.look`).
The remedies are to ask once on the old JDK, or `drop --allow-new`. A digest does not say which entry differs, so a caller who differs only in the zone is refused too.

| Option | Why not |
| --- | --- |
| Accept the old answer whatever its stamp | It may be another zone's, and a second zone's own answer lies under a key that cannot be derived any more. |
| Try every version, as with the editions | Vendors add suffixes, and folders can have any name. |
| Refuse all new calls of a function that has met such a stamp | Tomorrow's fixing has no old answer, and whether it ran would depend on what its worker had seen. |

A second reader, also a model, found that this release had the same loss in a program that reads over 123 inputs. Its stamp stands for every entry, and that included the zone rules. It now leaves out what an update changes, as does a listed one.
So does `PATH`, which often names the JDK. Both tests failed without their fixes: a new answer came from a folder that 17e28782 wrote on 25.0.1, and `JdkUpdatesTest` got another key.

## Other options

- A stamp in place of the identity would add bytes to every result, and a second look-up to every call of all JDKs but the first.
- Refusing on the worker, with no routing, would fail a share of every run's calls for as long as a fleet is half updated.
- Filtering on the worker would do for the markets, but the hub needs the same rule for scattering.

## Checks

`JdkScenarioTest` has six scenarios, and each failed with its part of the fix taken out. `MixedJdksTest` runs one JDK under two vendors' names.
`FirstAnswersTest` opens a folder that ca269c89 wrote on a real 25.0.1, with answers for two zones, and failed without the repeated look-up.

We also ran two workers on conda-forge's 25.0.1 and two on Temurin 25.0.3, with a client of each making 6,000 calls at once, and killed one of the old workers. The clients printed only `0.00` and only `0.01`.

**Cost.** Nothing is added to a call. After an update every ordinary result is computed again, and a run can use only the workers of its JDK. An analyst must now have the very JDK of some worker.
The limits on admission, and on how many workers a call may crash, still count the whole fleet.

The second reader ran one worker on each of those two JDKs, with a client of each, and killed the control leader. Each client got only its own JDK's answers, and a call that crashed its JVM ended with the usual error for both.
By reading, the error cannot come on a fleet that all has the caller's JDK, however slow it is. On a mixed one it comes too soon if the first worker of a JDK is still starting, or if the last one drains for over a minute.
