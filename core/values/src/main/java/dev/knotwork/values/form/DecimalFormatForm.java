package dev.knotwork.values.form;

import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Field;
import java.math.RoundingMode;
import java.text.DecimalFormat;
import java.text.DecimalFormatSymbols;
import java.text.NumberFormat;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * The form of a {@code DecimalFormat}, which libraries keep inside their tables and matrices. It holds the settings, and
 * not the working state that each use leaves behind. A pattern would lose some, such as the multiplier, so the fields are
 * copied. Their order is part of the stored format.
 */
final class DecimalFormatForm {
    private static final List<Field> SETTINGS = Stream.concat(
                    fields(
                            NumberFormat.class,
                            "groupingUsed parseIntegerOnly maximumIntegerDigits minimumIntegerDigits"
                                    + " maximumFractionDigits minimumFractionDigits"),
                    fields(
                            DecimalFormat.class,
                            "positivePrefix positiveSuffix negativePrefix negativeSuffix"
                                    + " posPrefixPattern posSuffixPattern negPrefixPattern negSuffixPattern multiplier groupingSize"
                                    + " decimalSeparatorAlwaysShown parseBigDecimal parseStrict isCurrencyFormat"
                                    + " useExponentialNotation minExponentDigits maximumIntegerDigits minimumIntegerDigits"
                                    + " maximumFractionDigits minimumFractionDigits"))
            .toList();

    private static final List<Field> SYMBOLS = fields(
                    DecimalFormatSymbols.class,
                    "zeroDigit groupingSeparator"
                            + " decimalSeparator perMill percent digit patternSeparator infinity NaN minusSign currencySymbol"
                            + " intlCurrencySymbol monetarySeparator exponential exponentialSeparator locale perMillText"
                            + " percentText minusSignText monetaryGroupingSeparator currency currencyInitialized")
            .toList();

    private DecimalFormatForm() {}

    static Form create() {
        return new SimpleForm<>(
                DecimalFormat.class, Form.Nature.MUTABLE, DecimalFormatForm::write, DecimalFormatForm::read);
    }

    private static void write(Encoder out, DecimalFormat format) {
        DecimalFormatSymbols symbols = format.getDecimalFormatSymbols();
        var _ = symbols.getCurrency(); // It is found on first use, which must not count as a change.
        out.writeString(format.getRoundingMode().name());
        JdkFields.write(out, SYMBOLS, symbols);
        JdkFields.write(out, SETTINGS, format);
    }

    private static DecimalFormat read(Decoder in) {
        RoundingMode rounding = RoundingMode.valueOf(in.readString());
        DecimalFormat format =
                new DecimalFormat("0", JdkFields.read(in, SYMBOLS, new DecimalFormatSymbols(Locale.ROOT)));
        format.setRoundingMode(rounding);
        return JdkFields.read(in, SETTINGS, format);
    }

    private static Stream<Field> fields(Class<?> type, String names) {
        return Stream.of(names.split(" ")).map(name -> RawObjects.field(type, name));
    }
}
