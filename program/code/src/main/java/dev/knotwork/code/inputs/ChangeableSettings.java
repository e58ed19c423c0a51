package dev.knotwork.code.inputs;

import static java.util.stream.Collectors.toMap;

import dev.knotwork.guard.runtime.CommonPool;
import dev.knotwork.guard.runtime.DefaultZone;
import dev.knotwork.guard.runtime.Guard;
import java.security.Security;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TimeZone;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * All of an {@code Environment} that a running program can change, as it was at one moment. It is compared before each
 * top-level call and each result of a map, so that takes little memory, and no lock on the properties.
 */
final class ChangeableSettings {
    /** A plain JVM prints a warning at the first snapshot, so there it is put off until looks by name have cost a second. */
    private static final long LOOKS_BEFORE_SNAPSHOTS = Guard.isInstalled() ? 0 : 500_000;

    private static final int LOOKS_PER_SNAPSHOT = 1024;
    private static final AtomicLong LOOKS_BY_NAME = new AtomicLong();

    private final TimeZone zone = DefaultZone.now();
    private final Locale locale = Locale.getDefault();
    private final Locale format = Locale.getDefault(Locale.Category.FORMAT);
    private final Locale display = Locale.getDefault(Locale.Category.DISPLAY);
    private final int providers = Security.getProviders().length;
    private final List<@Nullable String> security = SecurityProperties.values();
    private final int zones = EnvironmentProbe.zoneCountHere();
    private final int pool = CommonPool.settledSize();
    private final long minute = minuteNow();

    private final Properties table = System.getProperties();

    /** An emptied copy, which shows what the table's defaults hold at any time. */
    private final Properties defaults = (Properties) table.clone();

    private final Map<String, String> inherited;

    /** Each property's name, and then its value. */
    private final Object[] properties;

    private volatile BooleanSupplier tablesAreUnchanged = PropertySnapshot.NEVER;

    ChangeableSettings() {
        List<Object> all = new ArrayList<>();
        table.forEach((name, value) -> Collections.addAll(all, name, value));
        properties = all.toArray();
        defaults.clear();
        inherited = shownBy(defaults);
    }

    private static Map<String, String> shownBy(Properties defaults) {
        Set<String> names = defaults.stringPropertyNames();
        return names.isEmpty()
                ? Map.of()
                : names.stream().collect(toMap(name -> name, name -> defaults.getProperty(name, "")));
    }

    @SuppressWarnings("ReferenceEquality") // Another table may have other defaults.
    boolean areUnchanged() {
        return table == System.getProperties()
                && inherited.equals(shownBy(defaults))
                && zone.equals(DefaultZone.now())
                && locale.equals(Locale.getDefault())
                && format.equals(Locale.getDefault(Locale.Category.FORMAT))
                && display.equals(Locale.getDefault(Locale.Category.DISPLAY))
                && providers == Security.getProviders().length
                && zones == EnvironmentProbe.zoneCountHere()
                && pool == CommonPool.settledSize()
                && minute == minuteNow()
                && (tablesAreUnchanged.getAsBoolean() || hasPropertiesByName());
    }

    private boolean hasPropertiesByName() {
        long looks = LOOKS_BY_NAME.incrementAndGet();
        boolean isTime = looks >= LOOKS_BEFORE_SNAPSHOTS && looks % LOOKS_PER_SNAPSHOT == 0;
        // It comes first, so that a change from now on either fails the comparison or the snapshot.
        BooleanSupplier snapshot = isTime ? PropertySnapshot.ofThisProcess() : null;
        boolean same = security.equals(SecurityProperties.values()) && hasProperties(table);
        if (same && snapshot != null) {
            tablesAreUnchanged = snapshot;
        }
        return same;
    }

    @SuppressWarnings("ReferenceEquality") // Any new value is another object.
    private boolean hasProperties(Properties now) {
        for (int i = 0; i < properties.length; i += 2) {
            if (now.get(properties[i]) != properties[i + 1]) {
                return false;
            }
        }
        return 2 * now.size() == properties.length;
    }

    private static long minuteNow() {
        return TimeUnit.MILLISECONDS.toMinutes(System.currentTimeMillis());
    }
}
