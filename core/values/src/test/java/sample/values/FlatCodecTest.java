package sample.values;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.form.FlatCodec;
import dev.knotwork.values.form.Slot;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** A signature that is new takes the long way, and so shows what one that is busy must give. */
class FlatCodecTest {
    record Numbers(boolean z, byte b, short s, char c, int i, long l, float f, double d) {}

    record Boxes(Boolean z, Byte b, Short s, Character c, Integer i, Long l, Float f, Double d) {}

    record Empty() {}

    record Outer(String name, Numbers numbers, Empty empty) {}

    record Scaled(int cents) {
        Scaled {
            cents *= 100;
        }
    }

    record Swapped(int x, int y) {
        Swapped(int x, int y) {
            this.x = y;
            this.y = x;
        }
    }

    record Chain(Chain next) {}

    record Listing(List<String> names) {}

    private final Trip trip = new Trip();
    private final Random random = new Random(1);

    static Outer flat(Outer outer, Boxes boxes, Scaled scaled, String text, long id, double rate) {
        return outer;
    }

    static Swapped swapped(Swapped pair) {
        return pair;
    }

    static double[] curve(int id) {
        return new double[id];
    }

    @Test
    void aBusyFunctionHasTheSameBytesAndValues() throws Throwable {
        Signature busy = signature("flat");
        for (int i = 0; i < 2000; i++) {
            Object[] arguments = arguments();
            Signature fresh = signature("flat");
            byte[] bytes = fresh.pass(arguments).bytes();
            assertThat(busy.pass(arguments).bytes()).isEqualTo(bytes);
            Object[] copy = busy.decodeArguments(bytes);
            assertThat(copy).isEqualTo(arguments);
            assertThat(fresh.pass(copy).bytes()).isEqualTo(bytes);
            byte[] outcome = fresh.encodeResult(arguments[0]);
            assertThat(busy.encodeResult(arguments[0])).isEqualTo(outcome);
            assertThat(busy.decodeOutcome(outcome)).isEqualTo(arguments[0]);
        }
    }

    @Test
    void onlyFlatTypesTakeTheShortCut() {
        for (Object value : List.of(new Outer("a", numbers(), new Empty()), boxes(), new Scaled(2), "text", 1.5)) {
            FlatCodec codec = busyCodec(value);
            assertThat(codec.read(codec.write(value))).isEqualTo(value);
        }
        for (Object value : List.of(new Chain(null), new Listing(List.of()), new int[1], "long".repeat(100))) {
            assertThat(busyCodec(value).write(value)).isNull();
        }
    }

    @Test
    void aConstructorThatMixesUpItsFieldsIsNotTrusted() {
        Signature busy = signature("swapped");
        for (int i = 0; i < 2 * FlatCodec.USES_BEFORE_CODE; i++) {
            Swapped pair = new Swapped(1, Math.max(1, i - FlatCodec.USES_BEFORE_CODE));
            assertThat(busy.decodeArguments(busy.pass(new Object[] {pair}).bytes()))
                    .containsExactly(pair);
        }
    }

    @Test
    void eachCallerGetsItsOwnArrayOrException() throws Throwable {
        Signature busy = signature("curve");
        byte[] outcome = busy.encodeResult(new double[] {1, -0.0});
        for (int i = 0; i < FlatCodec.USES_BEFORE_CODE; i++) {
            assertThat(busy.decodeOutcome(outcome))
                    .isEqualTo(new double[] {1, -0.0})
                    .isNotSameAs(busy.decodeOutcome(outcome));
        }
        assertThat((double[]) busy.decodeOutcome(busy.encodeResult(curve(100_000))))
                .hasSize(100_000);
        assertThat(busy.decodeOutcome(busy.encodeResult(null))).isNull();
        byte[] thrown = busy.encodeThrown(new ArithmeticException("none"), "curve(1)");
        assertThatThrownBy(() -> busy.decodeOutcome(thrown)).isInstanceOf(ArithmeticException.class);
    }

    @Test
    void aBusyFunctionRefusesWhatANewOneDoes() {
        Signature busy = signature("flat");
        for (int i = 0; i < 5000; i++) {
            byte[] whole = busy.pass(arguments()).bytes();
            byte[] bytes = Arrays.copyOf(whole, whole.length - random.nextInt(2));
            bytes[random.nextInt(1, bytes.length)] = (byte) random.nextInt();
            assertThat(readOrRefuse(busy, bytes)).isEqualTo(readOrRefuse(signature("flat"), bytes));
        }
        Object[] mistyped = arguments();
        mistyped[0] = "text";
        assertThatThrownBy(() -> busy.pass(mistyped)).hasMessageContaining("Cannot pass parameter 1");
    }

    private static String readOrRefuse(Signature signature, byte[] bytes) {
        try {
            return Arrays.deepToString(signature.decodeArguments(bytes)).replaceAll("@\\p{XDigit}+", "");
        } catch (KnotworkException _) {
            return "refused";
        }
    }

    private FlatCodec busyCodec(Object value) {
        trip.encode(value);
        FlatCodec codec = FlatCodec.ofResult(trip.sender, Slot.of(value.getClass()));
        for (int i = 0; i < FlatCodec.USES_BEFORE_CODE; i++) {
            assertThat(codec.write(value)).isNull();
        }
        return codec;
    }

    private Signature signature(String name) {
        return Trip.signature(trip.sender, FlatCodecTest.class, name);
    }

    private Object[] arguments() {
        return new Object[] {
            maybe(() -> new Outer(maybe(this::text), maybe(this::numbers), maybe(Empty::new))),
            maybe(this::boxes),
            maybe(() -> new Scaled((int) bits())),
            maybe(this::text),
            bits(),
            Double.longBitsToDouble(bits())
        };
    }

    private Numbers numbers() {
        return new Numbers(
                random.nextBoolean(),
                (byte) bits(),
                (short) bits(),
                (char) bits(),
                (int) bits(),
                bits(),
                Float.intBitsToFloat((int) bits()),
                Double.longBitsToDouble(bits()));
    }

    private Boxes boxes() {
        Numbers n = numbers();
        return new Boxes(
                maybe(n::z), maybe(n::b), maybe(n::s), maybe(n::c), maybe(n::i), maybe(n::l), maybe(n::f), maybe(n::d));
    }

    private String text() {
        return String.valueOf((char) bits()).repeat(random.nextInt(1 << random.nextInt(9)));
    }

    private long bits() {
        return random.nextLong() >> random.nextInt(Long.SIZE);
    }

    private <T> T maybe(Supplier<T> value) {
        return random.nextInt(8) == 0 ? null : value.get();
    }
}
