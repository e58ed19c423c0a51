# `main`'s choice of a zone by `user.timezone` was ignored

*This entry describes [work whose code is not in this history](../work-that-was-set-aside.md).*

**How it showed.** A program that began with `System.setProperty("user.timezone", "Asia/Tokyo")` got the machine's zone, in `main` and in its functions, with no error.
The probe was aimed at new threads that prepare classes beside `main`, but those were innocent. The bug is older.

**Cause.** The JDK reads that property at the first use of the default zone. Knotwork reads the caller's environment before `main` begins, which was that use.

**Fix.** If the program's own code names the property, `DefaultZone` unsettles the zone just before `main`. If a look of Knotwork's has settled it and the property then asks for another zone, the next call fails and names `TimeZone.setDefault`.
Other programs are left alone, since their first use of the zone would become a write to the JDK's state, perhaps in a trial.

**A wrong step.** The property's value at launch was first read in `RunCommand`. By then the JDK had already filled it in, so `Main` now reads it first of all.

**When no call follows.** The first fix left the old zone in silence then, so `main` could print wrong dates. `run` now looks once more as it ends, and fails with the same error if the property still asks for another zone, and no call has said so. To give plain Java's answer instead, it would have to know whether the program, or any saved result that it got, has read the zone.

**What stays.** A client that sets the property after connecting may keep its zone with no error, as with any library that has used the zone. Its calls get the zone that it really has. The manual says so.
By reading, [four kinds of program under `run`](zone-property-still-silent.md) still get another zone than plain Java's, with no error.

**Tests.** `MachineInputsTest.mainMayChooseItsZoneByThePropertyUntilItsFirstCall` and `aZoneChosenTooLateFailsTheRunThoughNoCallFollows`. The second replaced an expected failure, which asked for the new zone in place of an error.
