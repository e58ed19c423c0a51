# A submitted `main` had its worker's JVM flags, and not its submitter's

**Symptom.** With `-Dshock=25`, `run` printed 1250 and `submit` 1000. A worker's `-Xlog:gc` ended up in a fetched CSV. A tester model found both (12.7). `main` also lacked `client.args`.

**Cause.** `main` took all of its worker's options but the agents, and of the submitter's only the zone, locales and charsets.

**Fix.** `MainFlags` lists what comes from each. A property that is named like a secret is refused, since `run` never sends one and a submit would store it.

**Tests.** `MainFlagsTest` and `SubmitTest.allThatMainAndItsChildrenLeaveIsKeptOrNamed`.
