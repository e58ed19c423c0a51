# The first fix still ignored `user.timezone` in silence

**This is about code that is gone.** [The present fix](zone-property-ignored.md) takes the direction at the end, and `LateSettingsTest` has a program of each of these kinds. A checker, which was a model, found it by reading `DefaultZone` at 74f8c092. **All four were then run on two cores, and each gave a silent wrong zone.** The first gave UTC, and not Tokyo, probably by the race below.

Each is the body of `main` under `knotwork run`, on a machine in UTC, beside these:

    static final String P = "user.timezone";
    @Knot static int one() { return 1; }
    @Knot static String zone() { return ZoneId.systemDefault().getId(); }

Plain Java should print the zone that was set last. Knotwork should print the one in the comment, and exit with 0.

    // 1. Asia/Tokyo
    System.setProperty(P, "Asia/Tokyo");
    one();
    System.setProperty(P, "Asia/Kathmandu");
    System.out.println(zone());

    // 2. UTC. The file has user.timezone=Asia/Kathmandu, and this program leaves out P.
    var defaults = new Properties();
    defaults.load(new FileReader("app.properties"));
    defaults.forEach(System.getProperties()::putIfAbsent);
    System.out.println(zone());

    // 3. UTC
    one();
    System.setProperty(P, "Asia/Kathmandu");
    System.out.println(ZoneId.systemDefault());
    System.clearProperty(P);

    // 4. UTC, so only the name is wrong
    one();
    System.setProperty(P, "GMT");
    System.out.println(zone());

**Cause.** [The first fixes](zone-property-ignored.md) infer from the property and the zone who has settled it, and look only at a call and at the end.

1. The first look finds a zone other than `settledAs`, and takes that for the program's own `setDefault`, although that very look settled it. No later change is then checked.
2. The program does not name the property, so Knotwork's earlier use has left it filled in, and `putIfAbsent` does nothing. A library that sets it only if it is absent would fare the same.
3. The property is gone by the last look. A later `TimeZone.setDefault` would hide it too.
4. Zones with the same rules pass as one.

**The first fixes also have a race.** In that same sitting, the two programs that they were meant to mend printed UTC in silence too. The one that sets the property first of all was right in five later runs, on two cores and on more.
In one run of three, the property was already filled in at `main`'s first line, after `beforeMain` had cleared it. So another of Knotwork's threads uses the zone meanwhile. We did not find which. `look` then takes that for the program's `setDefault`.
**The zone tests of `MachineInputsTest` can therefore fail by chance**, though none has yet. This was found too late to mend and prove.

**A direction.** Check where it happens, by having the patched JDK tell the program's first use of the zone from Knotwork's own.
