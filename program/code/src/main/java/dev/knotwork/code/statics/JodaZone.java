package dev.knotwork.code.statics;

import dev.knotwork.values.form.Inspection;
import java.util.TimeZone;
import java.util.concurrent.atomic.AtomicReference;

/** Joda-Time keeps the default zone that it first sees, where a worker's copy sees the one that the caller has now. */
final class JodaZone {
    static final String TYPE = "org/joda/time/DateTimeZone";
    static final String FIELD = "org.joda.time.DateTimeZone.cDefault";

    private JodaZone() {}

    static boolean isStale(ClassLoader loader) {
        Class<?> type = Inspection.isAvailable() ? Inspection.loaded(loader, TYPE.replace('/', '.')) : null;
        if (type == null || !Inspection.isInitialized(type)) {
            return false;
        }
        try {
            Object field = Inspection.staticGetter(
                            type, "cDefault", type.getDeclaredField("cDefault").getType())
                    .invoke();
            Object kept = field instanceof AtomicReference<?> holder ? holder.get() : field;
            String named = System.getProperty("org.joda.time.DateTimeZone.Timezone");
            TimeZone now = named == null ? TimeZone.getDefault() : TimeZone.getTimeZone(named);
            return kept != null
                    && !kept.equals(
                            type.getMethod("forTimeZone", TimeZone.class).invoke(null, now));
        } catch (Error e) {
            throw e;
        } catch (Throwable _) {
            return true; // It cannot be shown to agree.
        }
    }
}
