package dev.knotwork.code.statics;

import dev.knotwork.values.form.Inspection;
import java.io.File;
import java.lang.constant.ConstantDesc;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.CallSite;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.lang.invoke.VarHandle;
import java.lang.ref.Reference;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Member;
import java.lang.reflect.Type;
import java.net.URI;
import java.net.URL;
import java.nio.Buffer;
import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.Provider;
import java.sql.Timestamp;
import java.text.DateFormatSymbols;
import java.text.DecimalFormatSymbols;
import java.text.RuleBasedCollator;
import java.text.SimpleDateFormat;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.chrono.Chronology;
import java.time.format.DateTimeFormatter;
import java.time.temporal.TemporalField;
import java.time.temporal.WeekFields;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Calendar;
import java.util.Date;
import java.util.GregorianCalendar;
import java.util.List;
import java.util.ResourceBundle;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipFile;
import org.jspecify.annotations.Nullable;

/**
 * The state of those objects of the JDK that have no encoding, and whose fields would not do, since they also hold
 * scratch space, addresses or the time of their making.
 */
final class JdkContents {
    /** What a method handle calls, and the values that are bound to it. The rest is code that the JVM has made for it. */
    private static final Pattern OF_HANDLE = Pattern.compile("type|member|target|arg[LIJFD]\\d+");

    private JdkContents() {}

    /** Null for an object whose fields tell all. */
    @SuppressWarnings("JavaUtilDate") // It is the program that has one.
    static @Nullable List<@Nullable Object> of(Object object) throws Throwable {
        return switch (object) {
            case Class<?> type -> parts(type.isHidden() ? "" : type.getName());
            case Path _, File _, URI _, URL _, Charset _, StringBuilder _, StringBuffer _ -> parts(object.toString());
            case Chronology _, TemporalField _, WeekFields _, Type _ -> parts(object.toString());
            case Pattern pattern -> parts(pattern.pattern(), pattern.flags());
            case ResourceBundle texts -> parts(texts.getBaseBundleName(), texts.getLocale(), entriesOf(texts));
            case Date date -> parts(date.getTime(), date instanceof Timestamp stamp ? stamp.getNanos() : 0);
            case Throwable thrown -> parts(thrown.getMessage(), thrown.getCause());
            case MessageDigest digest -> parts(digest.getAlgorithm(), ((MessageDigest) digest.clone()).digest());
            case MethodHandle _ -> fieldsOf(object, OF_HANDLE);
            case Member _, MethodType _, VarHandle _, ConstantDesc _, Package _ -> parts(object.toString());
            case CallSite site -> parts(site.getTarget());
            case InvocationHandler _
            when object.getClass().getPackageName().equals("sun.reflect.annotation") ->
                fieldsOf(object, Pattern.compile("type|memberValues"));
            case Provider provider -> parts(provider.getName());
            case ZipFile zip -> parts(Path.of(zip.getName()).getFileName());
            case Reference<?> reference -> parts(reference.get());
            case Future<?> future -> parts(future.state(), outcomeOf(future));
            case ScopedValue<?> scoped -> parts(scoped.isBound());
            case RuleBasedCollator order -> parts(order.getRules(), order.getStrength(), order.getDecomposition());
            case Calendar calendar -> parts(((Calendar) calendar.clone()).getTimeInMillis(), rulesOf(calendar));
            case DateTimeFormatter format ->
                parts(
                        fieldsOf(format, Pattern.compile("printerParser")).getFirst(),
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
                        centuryOf(format.get2DigitYearStart().toInstant()));
            case DecimalFormatSymbols symbols -> signsOf((DecimalFormatSymbols) symbols.clone());
            case DateFormatSymbols names ->
                parts(
                        names.getEras(),
                        names.getMonths(),
                        names.getShortMonths(),
                        names.getWeekdays(),
                        names.getShortWeekdays(),
                        names.getAmPmStrings());
            case MemorySegment segment
            when segment.isNative() -> parts(segment.toArray(ValueLayout.JAVA_BYTE), segment.isReadOnly());
            case ByteBuffer buffer
            when buffer.isDirect() -> {
                byte[] bytes = new byte[buffer.capacity()];
                buffer.duplicate().clear().get(bytes);
                yield parts(
                        bytes, buffer.position(), buffer.limit(), buffer.order().toString());
            }
            case Buffer buffer
            when buffer.getClass().getSimpleName().startsWith("Heap") ->
                fieldsOf(buffer, Pattern.compile("(?!address).*"));
            case AtomicIntegerFieldUpdater<?> _, AtomicLongFieldUpdater<?> _, AtomicReferenceFieldUpdater<?, ?> _ ->
                fieldsOf(object, Pattern.compile("(?!offset).*"));
            // Not by its class, which a client's JVM may lack.
            default -> object.getClass().getName().equals("java.util.logging.Level") ? parts(object.toString()) : null;
        };
    }

    static List<@Nullable Object> fieldsOf(Object object, Pattern names) throws Throwable {
        List<@Nullable Object> parts = new ArrayList<>();
        for (Class<?> owner = object.getClass(); owner != null; owner = owner.getSuperclass()) {
            for (var field : Contents.declaredBy(owner)) {
                if (names.matcher(field.getName()).matches()) {
                    parts.add((Object) Inspection.getter(field).invokeExact(object));
                }
            }
        }
        return parts;
    }

    private static @Nullable Object outcomeOf(Future<?> future) {
        return switch (future.state()) {
            case SUCCESS -> future.resultNow();
            case FAILED -> future.exceptionNow();
            case RUNNING, CANCELLED -> null;
        };
    }

    /** Unless it is set, the century of two-digit years began 80 years before the format was made. */
    private static Object centuryOf(Instant start) {
        Instant usual = Instant.now().atOffset(ZoneOffset.UTC).minusYears(80).toInstant();
        return Duration.between(start, usual).abs().toDays() <= 366
                ? Integer.valueOf(start.atOffset(ZoneOffset.UTC).getYear())
                : start;
    }

    /** It looks up its currency when that is first asked for. */
    private static List<@Nullable Object> signsOf(DecimalFormatSymbols symbols) throws Throwable {
        var _ = symbols.getCurrency();
        return fieldsOf(symbols, Pattern.compile("(?!hashCode).*"));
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
