package dev.knotwork.values.form;

import static dev.knotwork.values.form.Form.Nature.MUTABLE;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.LongSummaryStatistics;

/** The forms of what {@code summaryStatistics} returns. */
final class StatisticsForms {
    /**
     * A sum of doubles carries its rounding error and an uncorrected twin, which later additions use. No method gives
     * them, and no constructor takes them.
     */
    private static final List<Field> OF_DOUBLES = Arrays.stream(DoubleSummaryStatistics.class.getDeclaredFields())
            .filter(field -> !Modifier.isStatic(field.getModifiers()))
            .sorted(Comparator.comparing(Field::getName))
            .toList();

    private StatisticsForms() {}

    static List<Form> all() {
        return List.of(
                new SimpleForm<>(
                        IntSummaryStatistics.class,
                        MUTABLE,
                        (out, all) ->
                                ScalarForms.numbers(out, all.getCount(), all.getMin(), all.getMax(), all.getSum()),
                        in -> new IntSummaryStatistics(in.readNumber(), in.readInt(), in.readInt(), in.readNumber())),
                new SimpleForm<>(
                        LongSummaryStatistics.class,
                        MUTABLE,
                        (out, all) ->
                                ScalarForms.numbers(out, all.getCount(), all.getMin(), all.getMax(), all.getSum()),
                        in -> new LongSummaryStatistics(
                                in.readNumber(), in.readNumber(), in.readNumber(), in.readNumber())),
                new SimpleForm<>(
                        DoubleSummaryStatistics.class,
                        MUTABLE,
                        (out, all) -> JdkFields.write(out, OF_DOUBLES, all),
                        in -> JdkFields.read(in, OF_DOUBLES, new DoubleSummaryStatistics())));
    }
}
