package dev.knotwork.code.statics;

import java.io.File;
import java.lang.ref.Reference;
import java.lang.reflect.Member;
import java.lang.reflect.Type;
import java.net.URI;
import java.net.URL;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.sql.Timestamp;
import java.text.DateFormatSymbols;
import java.text.RuleBasedCollator;
import java.text.SimpleDateFormat;
import java.time.chrono.Chronology;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalField;
import java.time.temporal.WeekFields;
import java.util.Arrays;
import java.util.Calendar;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.List;
import java.util.ResourceBundle;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of those objects of the JDK that have no encoding, and whose fields would not do, since they also hold
 * scratch space, addresses or the time of their making.
 */
final class JdkContents {
    private JdkContents() {}

    /** Null for an object whose fields tell all. */
    @SuppressWarnings("JavaUtilDate") // It is the program that has one.
    static @Nullable List<@Nullable Object> of(Object object) {
        return switch (object) {
            case Class<?> type -> parts(type.isHidden() ? "" : type.getName());
            case Path _, File _, URI _, URL _, Charset _, StringBuilder _, StringBuffer _ -> parts(object.toString());
            case Chronology _, TemporalField _, WeekFields _, Type _ -> parts(object.toString());
            case Member member -> parts(member.toString());
            case Pattern pattern -> parts(pattern.pattern(), pattern.flags());
            case ResourceBundle texts -> parts(texts.getBaseBundleName(), texts.getLocale(), entriesOf(texts));
            case Date date -> parts(date.getTime(), date instanceof Timestamp stamp ? stamp.getNanos() : 0);
            case Throwable thrown -> parts(thrown.getMessage(), thrown.getCause());
            case MessageDigest digest -> parts(digest.getAlgorithm());
            case Reference<?> reference -> parts(reference.get());
            case Future<?> future -> parts(future.state() == Future.State.SUCCESS ? future.resultNow() : null);
            case ScopedValue<?> scoped -> parts(scoped.isBound());
            case RuleBasedCollator order -> parts(order.getRules(), order.getStrength(), order.getDecomposition());
            case Calendar calendar -> parts(((Calendar) calendar.clone()).getTimeInMillis(), rulesOf(calendar));
            case DateTimeFormatter format ->
                parts(
                        format.toString(),
                        format.getZone(),
                        format.getLocale(),
                        format.getChronology(),
                        format.getResolverStyle(),
                        format.getResolverFields(),
                        format.getDecimalStyle().toString());
            case SimpleDateFormat format ->
                parts(
                        format.toPattern(),
                        format.getDateFormatSymbols(),
                        rulesOf(format.getCalendar()),
                        format.getNumberFormat().format(1234567890L),
                        format.get2DigitYearStart().toInstant().toString().substring(0, "yyyy".length()));
            case DateFormatSymbols names ->
                parts(
                        names.getEras(),
                        names.getMonths(),
                        names.getShortMonths(),
                        names.getWeekdays(),
                        names.getShortWeekdays(),
                        names.getAmPmStrings());
            case ByteBuffer buffer
            when buffer.isDirect() -> {
                byte[] bytes = new byte[buffer.capacity()];
                buffer.duplicate().clear().get(bytes);
                yield parts(
                        bytes, buffer.position(), buffer.limit(), buffer.order().toString());
            }
            default -> null;
        };
    }

    private static Object[] entriesOf(ResourceBundle texts) {
        return texts.keySet().stream()
                .sorted()
                .flatMap(key -> Stream.of(key, texts.getObject(key)))
                .toArray();
    }

    private static Object rulesOf(Calendar calendar) {
        return new @Nullable Object[] {
            calendar.getCalendarType(),
            ((Calendar) calendar.clone()).getTimeZone(),
            calendar.isLenient(),
            calendar.getFirstDayOfWeek(),
            calendar.getMinimalDaysInFirstWeek(),
            calendar instanceof GregorianCalendar gregorian ? gregorian.getGregorianChange() : null
        };
    }

    static List<@Nullable Object> parts(@Nullable Object... parts) {
        return Arrays.asList(parts);
    }
}
