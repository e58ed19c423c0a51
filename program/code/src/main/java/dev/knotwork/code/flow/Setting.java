package dev.knotwork.code.flow;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import java.text.DateFormatSymbols;
import java.text.DecimalFormatSymbols;
import java.time.ZoneId;
import java.time.temporal.WeekFields;
import java.util.Arrays;
import java.util.Calendar;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What code can see of the JVM's default locale and time zone. The locale comes in parts, since most machines differ in
 * it but few in a part that a program uses.
 */
public enum Setting implements Origin.Root {
    CASE,
    DIGITS,
    NUMBERS,
    DATE_NAMES,
    WEEKS,
    LOCALE,
    ZONE;

    /** What is printed or looked up for a message is no part of an answer. */
    private static final Pattern MAY_READ =
            Pattern.compile("java/(lang/String|io/PrintWriter|(text|time|sql)/.*|util/(?!ResourceBundle)\\w+)");

    private static final Pattern IN_ZONE = Pattern.compile("java/(util/TimeZone.getDefault"
            + "|time/(ZoneId|Clock).systemDefault(Zone)?|text/DateFormat.get\\w*Instance"
            + "|(util|sql)/(Date|Time|Timestamp).(toString|valueOf|parse|toLocal\\w+|<init>(?=\\((II|Ljava))"
            + "|[gs]et(Year|Month|Date|Day|Hours|Minutes)))\\(.*");

    private static final Pattern FORMATS_DATE = Pattern.compile("%[^a-zA-Z%]*[tT]");
    private static final Pattern FORMATS_NUMBER = Pattern.compile("%[^a-zA-Z%]*[efgEG,]");
    private static final Pattern COUNTS_WEEKS = Pattern.compile("[wWYec]");
    private static final Pattern NAMES_DATE = Pattern.compile("MMM|LLL|QQQ|[EaGzB]");

    /**
     * The parts that a method of the JDK reads.
     *
     * @param text the format or pattern that it is given, if that is a constant
     */
    public static List<Setting> readBy(Classes classes, Symbol method, @Nullable String text) {
        if (!MAY_READ.matcher(method.owner()).matches()) {
            return List.of();
        }
        List<Setting> read = switch (method.owner() + "." + method.name()) {
            case "java/lang/String.format",
                    "java/lang/String.formatted",
                    "java/io/PrintWriter.printf",
                    "java/io/PrintWriter.format" -> ofFormat(text);
            case "java/lang/String.toUpperCase", "java/lang/String.toLowerCase" -> List.of(CASE);
            case "java/time/format/DateTimeFormatter.ofPattern" -> ofDatePattern(text);
            case "java/text/SimpleDateFormat.<init>" ->
                Stream.concat(Stream.of(ZONE, DIGITS), ofDatePattern(text).stream())
                        .toList();
            case "java/text/MessageFormat.format",
                    "java/text/MessageFormat.<init>",
                    "java/text/DecimalFormat.<init>",
                    "java/text/NumberFormat.getInstance",
                    "java/text/NumberFormat.getNumberInstance",
                    "java/text/NumberFormat.getIntegerInstance",
                    "java/text/NumberFormat.getPercentInstance",
                    "java/util/Formatter.<init>",
                    "java/util/Scanner.<init>" -> List.of(NUMBERS);
            case "java/time/format/DateTimeFormatterBuilder.toFormatter" -> List.of(DATE_NAMES);
            case "java/util/Calendar.getInstance", "java/util/GregorianCalendar.<init>" ->
                method.descriptor().contains("TimeZone;") ? List.of(WEEKS) : List.of(WEEKS, ZONE);
            case "java/util/Locale.getDefault" -> List.of(LOCALE);
            default -> {
                if (IN_ZONE.matcher(method.toString()).matches()) {
                    yield method.owner().equals("java/text/DateFormat") ? List.of(ZONE, LOCALE) : List.of(ZONE);
                }
                yield method.name().startsWith("ofLocalized") || leavesOutLocale(classes, method)
                        ? List.of(LOCALE)
                        : List.of();
            }
        };
        return method.descriptor().matches("\\(.*(Locale|Symbols);.*\\).*")
                ? read.stream().filter(ZONE::equals).toList()
                : read;
    }

    /** The JDK's habit is to offer each method that takes a locale without one too, and then to use the default. */
    private static boolean leavesOutLocale(Classes classes, Symbol method) {
        return classes.methods(method.owner()).stream()
                .map(Symbol::of)
                .anyMatch(other -> other.name().equals(method.name())
                        && !other.equals(method)
                        && other.descriptor().replace("Ljava/util/Locale;", "").equals(method.descriptor()));
    }

    public static List<Setting> writtenBy(Symbol method) {
        return switch (method.owner() + "." + method.name()) {
            case "java/util/Locale.setDefault" -> List.of(CASE, DIGITS, NUMBERS, DATE_NAMES, WEEKS, LOCALE);
            case "java/util/TimeZone.setDefault" -> List.of(ZONE);
            default -> List.of();
        };
    }

    private static List<Setting> ofFormat(@Nullable String format) {
        if (format != null && FORMATS_DATE.matcher(format).find()) {
            return List.of(DATE_NAMES);
        }
        return List.of(format == null || FORMATS_NUMBER.matcher(format).find() ? NUMBERS : DIGITS, CASE);
    }

    private static List<Setting> ofDatePattern(@Nullable String pattern) {
        if (pattern == null) {
            return List.of(DATE_NAMES);
        }
        String letters = pattern.replaceAll("'[^']*'", "");
        if (COUNTS_WEEKS.matcher(letters).find()) {
            return List.of(LOCALE);
        }
        return NAMES_DATE.matcher(letters).find() ? List.of(DATE_NAMES) : List.of();
    }

    /** Its value under these defaults, as text to compare. */
    public String under(Locale locale, ZoneId zone) {
        return switch (this) {
            case CASE -> "iI\u00cc".toUpperCase(locale) + "iI\u00cc".toLowerCase(locale);
            case WEEKS -> WeekFields.of(locale) + Calendar.getInstance(locale).getCalendarType();
            case DIGITS ->
                String.valueOf(DecimalFormatSymbols.getInstance(locale).getZeroDigit());
            case NUMBERS -> String.format(locale, "%,.1f", -1234567.5);
            case DATE_NAMES -> {
                DateFormatSymbols names = DateFormatSymbols.getInstance(locale);
                yield Arrays.deepToString(new Object[] {
                    names.getMonths(),
                    names.getShortMonths(),
                    names.getWeekdays(),
                    names.getShortWeekdays(),
                    names.getAmPmStrings(),
                    NUMBERS.under(locale, zone)
                });
            }
            case LOCALE -> locale.toLanguageTag();
            case ZONE -> zone.normalized().getId();
        };
    }

    public String label() {
        return this == ZONE ? "the default time zone" : "the default locale";
    }
}
