package dev.knotwork.code.inputs;

import static dev.knotwork.code.inputs.InputHandler.PROCEED;

import dev.knotwork.guard.inputs.Source;
import java.util.Calendar;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Tells a read of today's date, which is refused, from the clocks that the JDK and libraries read for themselves. */
final class Clocks {
    private static final Pattern INSTANTS = Pattern.compile("java\\.(time\\.(Clock|Instant).*|util\\.Date)");
    private static final Pattern DATES = Pattern.compile("java\\.(time\\..*|util\\.(Date|.*Calendar))");

    private static final Pattern STOPWATCH = Pattern.compile("(?i)stopwatch|timer");

    private Clocks() {}

    /** @param field the one field of a {@code Calendar} that is asked for, if that is known */
    static Object check(Asker asker, Source source, @Nullable Object field) {
        if (source == Source.TODAY && Objects.equals(field, Calendar.YEAR) && !asker.own() && asker.inInitializer()) {
            return checkYear(asker);
        }
        // A library that notes when it was loaded, or when an object or a stopwatch began, derives no date from that.
        boolean timestamp = !asker.own()
                && (asker.inInitializer()
                        || asker.frame().getMethodName().equals("<init>")
                        || STOPWATCH.matcher(asker.frame().getClassName()).find())
                && source == Source.CLOCK
                && asker.isDirect(INSTANTS.asMatchPredicate());
        return timestamp || (source == Source.CLOCK && !asker.isDirect(DATES.asMatchPredicate()))
                ? PROCEED
                : asker.machine().outside(asker, "reads today's date");
    }

    /** A library may keep this year, as for dates that are written without one. Its results then hold for that year only. */
    private static Object checkYear(Asker asker) {
        Machine machine = asker.machine();
        machine.note(Environment.YEAR);
        return EnvironmentProbe.yearsNow().equals(machine.environment.entries().get(Environment.YEAR))
                ? PROCEED
                : machine.differing(asker, "the year");
    }
}
