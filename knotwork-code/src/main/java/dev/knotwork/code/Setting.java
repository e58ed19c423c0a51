package dev.knotwork.code;

import java.text.DateFormatSymbols;
import java.text.DecimalFormatSymbols;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What code can see of the JVM's default locale and time zone. The locale comes in parts, since most machines differ in
 * it but few in a part that a program uses.
 */
enum Setting implements Origin.Root {
    DIGITS,
    NUMBERS,
    DATE_NAMES,
    LOCALE,
    ZONE;

    private static final Pattern FORMATS_DATE = Pattern.compile("%[^a-zA-Z%]*[tT]");
    private static final Pattern FORMATS_NUMBER = Pattern.compile("%[^a-zA-Z%]*[efgEG,]");
    private static final Pattern COUNTS_WEEKS = Pattern.compile("[wWYec]");
    private static final Pattern NAMES_DATE = Pattern.compile("MMM|LLL|QQQ|[EaGzB]");

    /** @param text the first argument or the receiver, if it is a constant */
    static @Nullable Setting readBy(Symbol method, @Nullable String text) {
        Setting read = switch (method.owner() + "." + method.name()) {
            case "java/lang/String.format", "java/lang/String.formatted" -> ofFormat(text);
            case "java/time/format/DateTimeFormatter.ofPattern" -> ofDatePattern(text);
            case "java/text/MessageFormat.format",
                    "java/text/DecimalFormat.<init>",
                    "java/text/NumberFormat.getInstance",
                    "java/text/NumberFormat.getNumberInstance",
                    "java/text/NumberFormat.getPercentInstance" -> NUMBERS;
            case "java/util/Locale.getDefault", "java/text/NumberFormat.getCurrencyInstance" -> LOCALE;
            case "java/util/TimeZone.getDefault",
                    "java/time/ZoneId.systemDefault",
                    "java/time/Clock.systemDefaultZone",
                    "java/text/SimpleDateFormat.<init>",
                    "java/util/Date.toString" -> ZONE;
            case "java/util/Calendar.getInstance", "java/util/GregorianCalendar.<init>" ->
                method.descriptor().contains("TimeZone;") ? null : ZONE;
            default -> null;
        };
        return read != ZONE && method.descriptor().matches("\\(.*(Locale|Symbols);.*\\).*") ? null : read;
    }

    static List<Setting> writtenBy(Symbol method) {
        return switch (method.owner() + "." + method.name()) {
            case "java/util/Locale.setDefault" -> List.of(DIGITS, NUMBERS, DATE_NAMES, LOCALE);
            case "java/util/TimeZone.setDefault" -> List.of(ZONE);
            default -> List.of();
        };
    }

    private static Setting ofFormat(@Nullable String format) {
        if (format != null && FORMATS_DATE.matcher(format).find()) {
            return DATE_NAMES;
        }
        return format == null || FORMATS_NUMBER.matcher(format).find() ? NUMBERS : DIGITS;
    }

    private static @Nullable Setting ofDatePattern(@Nullable String pattern) {
        if (pattern == null) {
            return DATE_NAMES;
        }
        String letters = pattern.replaceAll("'[^']*'", "");
        if (COUNTS_WEEKS.matcher(letters).find()) {
            return LOCALE;
        }
        return NAMES_DATE.matcher(letters).find() ? DATE_NAMES : null;
    }

    /** Its value under these defaults, as text to compare. */
    String under(Locale locale, ZoneId zone) {
        return switch (this) {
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

    String label() {
        return this == ZONE ? "the default time zone" : "the default locale";
    }
}
