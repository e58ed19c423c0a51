package dev.knotwork.code.inputs;

import static dev.knotwork.code.inputs.InputHandler.PROCEED;

import dev.knotwork.code.settings.Environment;
import dev.knotwork.guard.inputs.Source;
import dev.knotwork.guard.runtime.Inputs;
import dev.knotwork.guard.runtime.Readings;
import dev.knotwork.guard.runtime.Trust;
import java.lang.StackWalker.Option;
import java.lang.StackWalker.StackFrame;
import java.util.Calendar;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.logging.Formatter;
import java.util.logging.Handler;
import java.util.logging.LogRecord;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Passes each reading of a clock, and each unseeded random number, to {@link Outside}. It leaves out those that the JDK takes
 * for itself, and those of the libraries that {@link Trust} lists.
 */
final class Clocks implements Readings.Judge {
    static final String READS_CLOCK = "reads the clock";
    static final String READS_DATE = "reads today's date";
    static final String READS_CENTURY =
            "reads today's date to find the century of a year with two digits (set2DigitYearStart would fix that)";
    static final String DRAWS = "draws a random number that has no seed";

    private static final StackWalker STACK =
            StackWalker.getInstance(Set.of(Option.RETAIN_CLASS_REFERENCE, Option.SHOW_HIDDEN_FRAMES));

    /** What these read goes to their caller: as a date, in a comment, or as the verdict on a certificate. */
    private static final Pattern DATES = Pattern.compile(
            "java\\.(time\\..*|util\\.(Date|.*Calendar|Properties))|sun\\.security\\.x509\\.X509CertImpl");

    /** So does what these read, whatever part of the JDK has called them. */
    private static final List<String> DATERS = List.of(
            "com.sun.org.apache.xalan.internal.lib.ExsltDatetime", "java.net.HttpCookie", "java.rmi.server.UID");

    /** Their chance blinds a calculation, or serves a file or a connection that is judged as such. */
    private static final List<String> JDKS_OWN_CHANCE = List.of(
            "java.io.File$TempDirectory",
            "java.nio.file.TempFileHelper",
            "sun.security.rsa.RSACore",
            "sun.security.ssl.",
            "sun.net.",
            "sun.nio.",
            "jdk.internal.net.",
            "com.sun.jndi.");

    @Override
    public void clock() {
        judge(Use.CLOCK, READS_CLOCK);
    }

    @Override
    public void chance() {
        judge(Use.CHANCE, DRAWS);
    }

    @Override
    public void inLog(@Nullable Object part) {
        KeptLogs.check(part);
    }

    @Override
    public boolean mayKeep(Object generator) {
        Machine machine = Machine.of(generator.getClass().getClassLoader());
        return machine == null || machine.call.acceptsFirstAnswer();
    }

    private static void judge(Use use, String deed) {
        StackFrame reader = reader(use);
        Asker asker = reader != null && isTrusted(use, reader) ? null : Asker.find();
        if (asker == null || (use == Use.CHANCE && asker.jdk().stream().anyMatch(Clocks::isJdksOwnChance))) {
            return;
        }
        if (use == Use.CLOCK && reader != null && lists(Trust.Outside.YEAR, reader)) {
            checkYear(asker, true);
            return;
        }
        boolean stampsEntry = asker.jdkMethod().equals("putNextEntry");
        asker.machine()
                .outside
                .use(asker, use, stampsEntry ? "reads the clock for a zip entry that had no setTime" : deed);
    }

    /**
     * For what the JDK's dates and calendars report.
     *
     * @param field the one field of a {@code Calendar} that is asked for, if that is known
     * @param parts those of its parts that are still the clock's
     */
    static Object checkDate(Asker asker, Source source, @Nullable Object field, @Nullable Object parts) {
        if (Objects.equals(field, Calendar.YEAR) && !asker.own() && asker.inInitializer()) {
            checkYear(asker, true);
        } else if (parts instanceof Integer left && (left & Inputs.WHOLE_DAY) == 0) {
            judge(Use.CLOCK, "reads the time of day that a Calendar keeps from the clock until clear() is called");
        } else if (source == Source.TODAY || asker.isDirect(DATES.asMatchPredicate()) || asker.isThrough(DATERS)) {
            judge(Use.CLOCK, READS_DATE);
        }
        return PROCEED;
    }

    static Object checkTimer(Asker asker) {
        return asker.isDirect(asker.jdk().getFirst().getClassName()::equals)
                ? asker.machine().outside.use(asker, Use.CLOCK, READS_CLOCK + " through a scheduled task")
                : PROCEED;
    }

    /** A record's time may be read while a logger or a handler has the record, even by the program's own formatter. */
    static Object checkLogTime(Asker asker) {
        return STACK.walk(frames -> frames.anyMatch(Clocks::isLogging))
                ? PROCEED
                : asker.machine().outside.use(asker.outsideLogger(), Use.CLOCK, READS_CLOCK + " through a LogRecord");
    }

    private static boolean isLogging(StackFrame frame) {
        Class<?> type = frame.getDeclaringClass();
        return Handler.class.isAssignableFrom(type)
                || (Asker.isLogger(frame) && type != LogRecord.class && !Formatter.class.isAssignableFrom(type));
    }

    /** A first answer that has read a year of two digits stands in later years too. */
    static Object checkCentury(Asker asker) {
        checkYear(asker, false);
        return PROCEED;
    }

    /** A library may keep this year, as for dates that are written without one. Its results then hold for that year only. */
    private static void checkYear(Asker asker, boolean binds) {
        Machine machine = asker.machine();
        if (!asker.isExempt()) {
            machine.note(Environment.YEAR, binds);
            if (!EnvironmentProbe.yearsNow()
                    .equals(machine.environment.entries().get(Environment.YEAR))) {
                machine.differing(asker, "the year");
            } else {
                machine.followsYear = true;
            }
        }
    }

    /** The program's nearest frame that does more than hand on what it reads. */
    private static @Nullable StackFrame reader(Use use) {
        return STACK.walk(frames -> frames.filter(frame -> machineOf(frame) != null && !isRelay(use, frame))
                        .findFirst())
                .orElse(null);
    }

    private static boolean isRelay(Use use, StackFrame frame) {
        return lists(Trust.Outside.RELAY, frame) || (use == Use.CHANCE && lists(Trust.Outside.GENERATOR, frame));
    }

    private static boolean isTrusted(Use use, StackFrame reader) {
        return Objects.requireNonNull(machineOf(reader)).isListed(reader.getClassName())
                || (use == Use.CHANCE
                        ? lists(Trust.Outside.CHANCE, reader)
                        : lists(Trust.Outside.CLOCK, reader) || lists(Trust.Outside.GENERATOR, reader));
    }

    private static boolean isJdksOwnChance(StackFrame frame) {
        return JDKS_OWN_CHANCE.stream().anyMatch(frame.getClassName()::startsWith);
    }

    private static boolean lists(Trust.Outside kind, StackFrame frame) {
        return Trust.lists(kind, frame.getClassName(), frame.getMethodName());
    }

    private static @Nullable Machine machineOf(StackFrame frame) {
        return Machine.of(frame.getDeclaringClass().getClassLoader());
    }
}
