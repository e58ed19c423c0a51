package dev.knotwork.code.load;

import static dev.knotwork.code.load.Sample.f;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.call.Signature;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Random;
import java.util.function.IntFunction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Objects of random classes, in random states, are compared with their copies by their fields and by what they go on to do. */
class GeneratedCopiesTest {
    private static final int CLASSES = 40;
    private static final String FUNCTION = "@Knot static Object f(Object o) { return ((IntFunction<?>) o).apply(-1); }";

    @ParameterizedTest
    @CsvSource({"1, false", "2, true", "3, false", "4, true"})
    void aCopyGoesOnLikeItsOriginalAlsoAfterAnEdit(long seed, boolean inLibrary) throws Throwable {
        Program sender = load(seed, inLibrary, false);
        Signature here = f(sender).signature();
        Signature there = f(load(seed, inLibrary, false)).signature();
        Signature later = f(load(seed, inLibrary, true)).signature();
        Random random = new Random(seed);
        for (int round = 0; round < 10 * CLASSES; round++) {
            int start = random.nextInt(9);
            long past = random.nextLong();
            Object original = build(sender, round % CLASSES, start, past);
            // Returned first, since the reader of an object that has been passed watches its lazy fields too.
            Object saved = later.decodeOutcome(here.encodeResult(original));
            Object argument =
                    there.decodeArguments(here.pass(new Object[] {original}).bytes())[0];

            Object passedOn = later.decodeOutcome(here.encodeResult(original));

            String fields = fieldsOf(original);
            assertThat(fieldsOf(passedOn)).isEqualTo(fields);
            assertThat(fieldsOf(argument)).isEqualTo(fields);
            assertThat(fieldsOf(saved)).isEqualTo(fields);
            long script = random.nextLong();
            // The original would be refused a lazy field that the function may have filled in its copy.
            String expected = run(build(sender, round % CLASSES, start, past), script, true);
            assertThat(run(argument, script, true)).as(fields).isEqualTo(expected);
            assertThat(run(saved, script, true)).as(fields).isEqualTo(expected);
            try {
                assertThat(run(passedOn, script, true)).as(fields).isEqualTo(expected);
            } catch (KnotworkException refusal) {
                assertThat(inLibrary)
                        .as("Only a library's field is watched here")
                        .isTrue();
                assertThat(refusal).hasMessageContaining("was empty when its object was passed");
            }
        }
    }

    private static Object build(Program program, int which, int start, long past) throws Exception {
        Object object = Sample.method(program.loader(), "build").invoke(null, which, start);
        run(object, past, false);
        return object;
    }

    private static Program load(long seed, boolean inLibrary, boolean edited) throws Exception {
        String classes = GeneratedClasses.members(seed, CLASSES, edited);
        String own = FUNCTION + " static Object build(int which, int seed) { return %smake(which, seed); }";
        Sample sample = inLibrary
                ? Sample.compile("package org.other; public class Model { " + classes + " }")
                        .linkedTo(own.formatted("org.other.Model."))
                : Sample.of(classes + own.formatted(""));
        return sample.load(new Recorder());
    }

    private static String run(Object object, long seed, boolean asks) {
        IntFunction<?> subject = (IntFunction<?>) object;
        Random random = new Random(seed);
        StringBuilder answers = new StringBuilder();
        for (int steps = random.nextInt(6); steps > 0; steps--) {
            answers.append(subject.apply(random.nextInt(5) == 0 ? -1 : random.nextInt(60)));
        }
        return asks ? answers.append(subject.apply(-1)).toString() : "";
    }

    private static String fieldsOf(Object value) throws IllegalAccessException {
        if (!(value instanceof IntFunction)) {
            return value != null && value.getClass() == Object.class
                    ? "marker"
                    : Arrays.deepToString(new Object[] {value});
        }
        StringBuilder text = new StringBuilder(value.getClass().getName()).append('(');
        Field[] fields = value.getClass().getDeclaredFields();
        Arrays.sort(fields, Comparator.comparing(Field::getName));
        for (Field field : fields) {
            if (!Modifier.isStatic(field.getModifiers())) {
                field.setAccessible(true);
                text.append(field.getName()).append('=').append(fieldsOf(field.get(value)));
            }
        }
        return text.append(')').toString();
    }
}
