package dev.knotwork.code.state;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.flow.JdkCalls;
import dev.knotwork.code.flow.Origin;
import dev.knotwork.code.flow.Setting;
import dev.knotwork.code.flow.Summaries;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Facts;
import dev.knotwork.code.reach.Reach;
import java.lang.classfile.MethodModel;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stops a library on a worker as it reads a default locale, time zone or system property that is not the user's. Nearly
 * every library has code that would, on some path, so refusing what might do so would refuse them all.
 */
public final class SettingGuard {
    /** The properties in which the JVM shows its settings. */
    private static final Map<String, Setting> MIRRORS =
            Map.of("user.timezone", Setting.ZONE, "user.language", Setting.LOCALE, "user.country", Setting.LOCALE);

    private final Catalog catalog;
    private final Surroundings user;
    private final SharedState state;
    private final Map<Origin.Root, Optional<String>> objections = new ConcurrentHashMap<>();

    private volatile @Nullable String tripped;

    public SettingGuard(Catalog catalog, Surroundings user, SharedState state) {
        this.catalog = catalog;
        this.user = user;
        this.state = state;
    }

    /** Whether a class's reads go through the guard. The authors' own are checked before they run. */
    public static boolean covers(Classes classes, Symbol method) {
        return !classes.authored().contains(method.owner()) && !Summaries.isLogging(method);
    }

    /** What a function's libraries could read, as the user has it. A saved result skips the guard, so this is in its key. */
    public SortedSet<String> seenByLibraries(Reach reach) {
        SortedSet<String> seen = new TreeSet<>();
        reach.methods.entrySet().stream()
                .filter(method -> covers(catalog.classes, method.getKey()))
                .flatMap(method -> readBy(method.getValue()))
                .distinct()
                .forEach(root -> {
                    seen.add(
                            root instanceof Setting setting
                                    ? setting + " " + setting.under(user.locale(), user.zone())
                                    : user.toString());
                    state.settingsChanged(false).keySet().forEach(changed -> seen.add("changed " + changed));
                });
        return seen;
    }

    private Stream<Origin.Root> readBy(MethodModel method) {
        Facts facts = catalog.facts(method);
        return facts.calls()
                .flatMap(call -> JdkCalls.namedRead(call, null) instanceof Origin.Property any
                        ? Stream.<Origin.Root>of(any)
                        : Setting.readBy(catalog.classes, call, null).stream());
    }

    /** A library that asks for the default locale or zone by name is given the user's, unless that is not known. */
    public @Nullable KnotworkException refusalIfChanged(Setting setting) {
        Symbol setter = state.settingsChanged(false).get(setting);
        return setter == null ? null : refusal(setting.label(), setBy(setter));
    }

    /** The error for a library that reads this here, or null if it may. */
    public @Nullable KnotworkException refusalOf(Origin.Root read) {
        return objections
                .computeIfAbsent(read, _ -> Optional.ofNullable(objectionTo(read)))
                .map(why -> refusal(Wording.describe(read), why))
                .orElse(null);
    }

    private @Nullable String objectionTo(Origin.Root read) {
        Map<Origin.Root, Symbol> changed = state.settingsChanged(false);
        Symbol setter = changed.get(read);
        if (setter != null) {
            return setBy(setter);
        }
        if (read instanceof Setting setting) {
            return user.differenceIn(setting);
        }
        if (read instanceof Origin.Property(String name) && name != null && MIRRORS.containsKey(name)) {
            return objectionTo(MIRRORS.get(name));
        }
        if (!(read instanceof Origin.Property(String name))
                || name == null
                || Surroundings.isTheJvms(name)
                || state.settingsChanged(true).containsKey(read)) {
            return null;
        }
        Symbol setsAny = changed.get(new Origin.Property(null));
        if (setsAny != null) {
            return setBy(setsAny);
        }
        boolean known = user.values().stream().anyMatch(value -> value.equals(Surroundings.Value.here(false, name)));
        return user.properties().contains(name) && !known
                ? "is set in your process. Set it in the initializer of the function's class, or configure the library"
                        + " in code."
                : null;
    }

    private static String setBy(Symbol setter) {
        return Wording.sourceName(setter) + " can change. Workers would not see that, so give the library the value"
                + " itself.";
    }

    private KnotworkException refusal(String what, String why) {
        String message = "A library that a @Knot function calls uses " + what + ", which " + why;
        tripped = message;
        return new KnotworkException(message);
    }

    /** A library may have caught a refusal and kept a fallback for good, so none of them is trusted after one. */
    public void checkUntripped() {
        String message = tripped;
        if (message != null) {
            throw new KnotworkException(message);
        }
    }
}
