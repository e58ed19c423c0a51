package dev.knotwork.guard.runtime;

import java.lang.reflect.Method;
import java.util.Objects;
import java.util.TimeZone;
import org.jspecify.annotations.Nullable;

/**
 * Leaves the default zone open until the program's own first use, which is when the JDK reads {@code user.timezone}. Any
 * other use gets the zone that the program would get now, and writes nothing that the program can see.
 */
public final class DefaultZone {
    public static final String PROPERTY = "user.timezone";

    /** Why a program may not read that property while it is unset, unless no call can have used the zone. */
    public static final String IN_DOUBT =
            "The JDK fills it in at the first use of the default zone, which may have been in any call."
                    + " Use ZoneId.systemDefault() in its place, or call that at the start of main.";

    /** The patched {@code TimeZone} has two more methods. This one gives the zone for a value of the property. */
    public static final String ZONE_FOR = "zoneForProperty";

    /** This one gives the default zone, or null while that is open. */
    public static final String SETTLED = "settledZone";

    /** The same name, as an object that tells Knotwork's own look, at every call, from the program's with no walk of the stack. */
    static final String OWN_LOOK = new String(PROPERTY);

    private record Choice(@Nullable String property, TimeZone zone) {}

    private static final class Added {
        static final Method ZONE_FOR = find(DefaultZone.ZONE_FOR, String.class);
        static final Method SETTLED = find(DefaultZone.SETTLED);

        private static Method find(String name, Class<?>... parameters) {
            try {
                Method method = TimeZone.class.getDeclaredMethod(name, parameters);
                method.setAccessible(true);
                return method;
            } catch (NoSuchMethodException e) {
                throw new LinkageError("This JDK is not patched", e);
            }
        }

        static @Nullable TimeZone call(Method method, @Nullable Object... arguments) {
            try {
                return (TimeZone) method.invoke(null, arguments);
            } catch (ReflectiveOperationException e) {
                throw new LinkageError("Cannot read the default time zone", e);
            }
        }
    }

    private static volatile @Nullable Choice last;

    /** The zone under which a call, or a lambda ahead of its turn, has run while the default was open. */
    private static volatile @Nullable String perhapsUsed;

    private DefaultZone() {}

    /** The zone that the program would get now. */
    public static TimeZone now() {
        if (!Guard.isInstalled()) {
            return TimeZone.getDefault();
        }
        TimeZone settled = Added.call(Added.SETTLED);
        return (TimeZone) (settled == null ? chosen() : settled).clone();
    }

    /** The value of the property, or what the JDK would put there if it has none. */
    public static @Nullable String property() {
        String value = System.getProperty(PROPERTY);
        return (value == null || value.isEmpty()) && Guard.isInstalled() ? chosen().getID() : value;
    }

    /** The patched JDK calls it at each use while the default is open. Returns null to have that settled. */
    public static @Nullable TimeZone unlessSettling() {
        if (LateSettings.hasMainBegun() && LateSettings.isTrial()) {
            mayBeUsed();
        } else if (ProgramLoaders.ofCaller() != null) {
            requireUnchanged(chosen());
            return null;
        }
        return chosen();
    }

    /** The patched JDK calls it from {@code setDefault}, after which no earlier use counts. */
    public static void replaced() {
        perhapsUsed = null;
    }

    static boolean mayHaveBeenUsed() {
        return perhapsUsed != null && Added.call(Added.SETTLED) == null;
    }

    static void mayBeUsed() {
        if (Added.call(Added.SETTLED) == null) {
            TimeZone zone = chosen();
            requireUnchanged(zone);
            if (perhapsUsed == null) {
                perhapsUsed = zone.getID();
            }
        }
    }

    private static void requireUnchanged(TimeZone zone) {
        String used = perhapsUsed;
        if (used != null && !used.equals(zone.getID())) {
            throw LateSettings.tooLate(PROPERTY, ", or call TimeZone.setDefault");
        }
    }

    private static TimeZone chosen() {
        String property = System.getProperties().getProperty(OWN_LOOK);
        Choice known = last;
        if (known == null || !Objects.equals(known.property, property)) {
            last = known = new Choice(property, Objects.requireNonNull(Added.call(Added.ZONE_FOR, property)));
        }
        return known.zone;
    }
}
