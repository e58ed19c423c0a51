package dev.knotwork.json;

import dev.knotwork.json.JsonText.Numeral;
import java.lang.invoke.MethodType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.nio.charset.Charset;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.MonthDay;
import java.time.OffsetDateTime;
import java.time.OffsetTime;
import java.time.Period;
import java.time.Year;
import java.time.YearMonth;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.time.temporal.TemporalAccessor;
import java.util.Currency;
import java.util.Date;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The JDK's values that are one number or one string. Each is read by its own {@code parse}, or as a Java literal. */
@SuppressWarnings("JavaUtilDate")
final class ScalarJson {
    record Scalar(boolean isNumber, Function<Object, String> print, Function<String, ?> parse) {}

    static final Set<String> NOT_FINITE = Set.of("NaN", "Infinity", "-Infinity");
    static final Pattern NUMBER = Pattern.compile("-?(0|[1-9]\\d*)(\\.\\d+)?([eE][-+]?\\d+)?");

    /** What Python writes for a zone that it has no name for. */
    static final String UNNAMED_ZONE = "[unnamed]";

    private static final Pattern WHOLE = Pattern.compile("-?\\d+");
    private static final Map<Class<?>, Scalar> ALL = new HashMap<>();

    static {
        number(Byte.class, Byte::valueOf);
        number(Short.class, Short::valueOf);
        number(Integer.class, Integer::valueOf);
        number(Long.class, Long::valueOf);
        number(AtomicInteger.class, text -> new AtomicInteger(Integer.parseInt(text)));
        number(AtomicLong.class, text -> new AtomicLong(Long.parseLong(text)));
        number(BigInteger.class, BigInteger::new);
        number(BigDecimal.class, BigDecimal::new);
        number(Float.class, text -> inRange(Float.valueOf(text), text));
        number(Double.class, text -> inRange(Double.valueOf(text), text));
        text(String.class, text -> text);
        text(Character.class, text -> whole(text.charAt(0), text));
        text(UUID.class, text -> whole(UUID.fromString(text), text.toLowerCase(Locale.ROOT)));
        text(Currency.class, Currency::getInstance);
        text(MathContext.class, MathContext::new);
        text(Charset.class, Charset::forName);
        text(
                Locale.class,
                Locale::toLanguageTag,
                text -> new Locale.Builder().setLanguageTag(text).build());
        text(Instant.class, text -> Instant.parse(withoutZone(text)));
        text(Duration.class, Duration::parse);
        text(Period.class, Period::parse);
        // A date in pandas is a time at midnight.
        text(LocalDate.class, text -> LocalDate.parse(text.replaceFirst("T00:00(:00(\\.0+)?)?$", "")));
        text(Year.class, Year::parse);
        text(MonthDay.class, MonthDay::parse);
        text(ZoneId.class, ZoneId::of);
        text(ZoneOffset.class, ZoneOffset::of);
        text(YearMonth.class, DateTimeFormatter.ofPattern("uuuu-MM", Locale.ROOT)::format, YearMonth::parse);
        text(LocalTime.class, DateTimeFormatter.ISO_LOCAL_TIME::format, LocalTime::parse);
        text(LocalDateTime.class, DateTimeFormatter.ISO_LOCAL_DATE_TIME::format, LocalDateTime::parse);
        text(OffsetTime.class, DateTimeFormatter.ISO_OFFSET_TIME::format, OffsetTime::parse);
        text(
                OffsetDateTime.class,
                DateTimeFormatter.ISO_OFFSET_DATE_TIME::format,
                text -> OffsetDateTime.parse(withoutZone(text)));
        text(ZonedDateTime.class, DateTimeFormatter.ISO_ZONED_DATE_TIME::format, ScalarJson::zoned);
        text(Date.class, date -> date.toInstant().toString(), ScalarJson::date);
    }

    private ScalarJson() {}

    static @Nullable Scalar of(Class<?> type) {
        return ALL.get(type);
    }

    static Class<?> boxed(Class<?> type) {
        return type.isPrimitive() ? MethodType.methodType(type).wrap().returnType() : type;
    }

    /** The value of a number whose class nothing declares. */
    static Number undeclared(Numeral number) {
        String text = number.text();
        if (WHOLE.matcher(text).matches()) {
            BigInteger whole = new BigInteger(text);
            if (whole.bitLength() < Integer.SIZE) {
                return whole.intValue();
            }
            return whole.bitLength() < Long.SIZE ? Long.valueOf(text) : whole;
        }
        double value = inRange(Double.valueOf(text), text);
        if (Double.isFinite(value) && value != 0) {
            BigDecimal given = new BigDecimal(text);
            BigDecimal held = new BigDecimal(value).round(new MathContext(given.precision(), RoundingMode.HALF_EVEN));
            if (held.compareTo(given) != 0 && BigDecimal.valueOf(value).compareTo(given) != 0) {
                throw new IllegalArgumentException(
                        "a double would lose digits of it. Write [\"java.math.BigDecimal\"," + text + "]");
            }
        }
        return value;
    }

    /** A literal may be rounded, but not to zero or to infinity. */
    private static <T extends Number> T inRange(T number, String text) {
        double value = number.doubleValue();
        if ((Double.isInfinite(value) && !NOT_FINITE.contains(text)) || (value == 0 && text.matches("[^eE]*[1-9].*"))) {
            throw new IllegalArgumentException("it is out of range");
        }
        return number;
    }

    private static <T> T whole(T value, String text) {
        if (!value.toString().equals(text)) {
            throw new IllegalArgumentException("it would be read as " + value);
        }
        return value;
    }

    /** Python names a time's zone, whatever the parameter's type. The offset before it fixes the instant. */
    private static String withoutZone(String text) {
        return text.replaceFirst("\\[[^\\[]+]$", "");
    }

    /** {@code ZonedDateTime.parse} would move the time of day where Java's rules give the zone another offset. */
    private static ZonedDateTime zoned(String text) {
        if (text.endsWith(UNNAMED_ZONE)) {
            throw new IllegalArgumentException(
                    "its zone has no name, and is no fixed offset. In Python, take the zone from zoneinfo");
        }
        TemporalAccessor parts = DateTimeFormatter.ISO_ZONED_DATE_TIME.parse(text);
        OffsetDateTime given = OffsetDateTime.from(parts);
        ZonedDateTime zoned = given.atZoneSameInstant(ZoneId.from(parts));
        if (!zoned.getOffset().equals(given.getOffset())) {
            throw new IllegalArgumentException(
                    "its zone has the offset " + zoned.getOffset() + " then. In Python, take the"
                            + " zone from zoneinfo, since pytz knows no change of offset after 2037");
        }
        return zoned;
    }

    private static Date date(String text) {
        Instant instant = Instant.parse(withoutZone(text));
        if (!instant.truncatedTo(ChronoUnit.MILLIS).equals(instant)) {
            throw new IllegalArgumentException("it has a fraction of a millisecond");
        }
        return Date.from(instant);
    }

    private static <T> void number(Class<T> type, Function<String, T> parse) {
        ALL.put(type, new Scalar(true, Object::toString, parse));
    }

    private static <T> void text(Class<T> type, Function<String, T> parse) {
        text(type, Object::toString, parse);
    }

    private static <T> void text(Class<T> type, Function<T, String> print, Function<String, T> parse) {
        ALL.put(type, new Scalar(false, value -> print.apply(type.cast(value)), parse));
    }
}
