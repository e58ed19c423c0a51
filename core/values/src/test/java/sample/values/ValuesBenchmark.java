package sample.values;

import dev.knotwork.Ref;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Signature;
import java.util.Arrays;
import java.util.Random;

/** Prints what the hot paths cost, each round on a new virtual thread. It is run by hand, on the test class path. */
public final class ValuesBenchmark {
    record Model(long seed, int portfolios, int cost) {}

    private interface Step {
        Object run(int i) throws Throwable;
    }

    private static final Object[] SINK = new Object[64];

    private ValuesBenchmark() {}

    static double position(Model model, long id, int scenario) {
        return 0;
    }

    public static void main(String[] args) throws InterruptedException {
        Trip trip = new Trip();
        Signature position = Trip.signature(trip.sender, ValuesBenchmark.class, "position");
        Model model = new Model(20_270_105, 40_000, 1000);
        Key function = new Key(1, 2);
        byte[] arguments = position.pass(new Object[] {model, 1L << 40, 7}).bytes();
        double[] vector = new Random(1).doubles(2000).toArray();
        byte[] encodedVector = trip.here.encodeResult(vector);
        Ref<double[]> ref = trip.copy(Ref.of(vector));
        byte[][] thrown = {trip.here.encodeThrown(new ArithmeticException(), "f(0)")};

        time(
                "encode arguments",
                100_000,
                i -> position.pass(new Object[] {model, (long) i << 20, i}).bytes());
        time("hash", 100_000, _ -> Key.ofCall(function, arguments));
        time(
                "encode arguments and hash",
                100_000,
                i -> Key.ofCall(
                        function,
                        position.pass(new Object[] {model, (long) i << 20, i}).bytes()));
        time("decode arguments", 100_000, _ -> position.decodeArguments(arguments));
        time("encode and decode a double", 100_000, i -> position.decodeOutcome(position.encodeResult((double) i)));
        time("encode 2,000 doubles", 2000, _ -> trip.here.encodeResult(vector));
        time("decode 2,000 doubles", 2000, _ -> trip.here.decodeOutcome(encodedVector));
        time("decode them as an argument", 2000, _ -> trip.here.receive(encodedVector));
        time("and check that they are unchanged", 2000, _ -> {
            trip.here.receive(encodedVector).checkUnchanged();
            return vector;
        });
        time("Ref.get", 100_000, _ -> ref.get());
        time("pass an exception up one level", 200, i -> {
            thrown[0] = trip.here.encodeThrown(trip.thrownBy(thrown[0]), "f(" + i + ")");
            return thrown;
        });
    }

    private static void time(String name, int steps, Step step) throws InterruptedException {
        long[] nanos = new long[61];
        for (int round = 0; round < nanos.length; round++) {
            int at = round;
            Thread.startVirtualThread(() -> nanos[at] = round(steps, step)).join();
        }
        Arrays.sort(nanos);
        System.out.printf("%-36s %,9.0f ns%n", name, (double) nanos[nanos.length / 2] / steps);
    }

    private static long round(int steps, Step step) {
        long start = System.nanoTime();
        try {
            for (int i = 0; i < steps; i++) {
                SINK[i & 63] = step.run(i);
            }
        } catch (Throwable e) {
            throw new AssertionError(e);
        }
        return System.nanoTime() - start;
    }
}
