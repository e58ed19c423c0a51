import dev.knotwork.Fork;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.LinkedList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Programs that go wrong on a cluster. The first argument names one, and the second is a folder of its own. */
public class Mishaps {
    @dev.knotwork.Cache
    private static final List<long[]> HOARD = new LinkedList<>();

    public static void main(String[] arguments) {
        String dir = arguments[1];
        switch (arguments[0]) {
            case "cycle" -> {
                range(12).stream()
                        .map(start -> Knotwork.fork(() -> ping(dir, start * 2, 24)))
                        .toList()
                        .forEach(fork -> show(fork::join));
                show(() -> itself(dir));
                show(() -> hopeful(dir, "cycle"));
            }
            case "slow" -> show(() -> Knotwork.map(range(40), i -> relay(dir, i, i % 5)).stream()
                    .mapToInt(one -> one)
                    .sum());
            case "deep" -> show(() -> endless(dir, 0));
            case "bushy" -> show(() -> bushy(dir, 0, 0));
            case "field" -> List.of(false, true).forEach(read -> show(() -> curious(dir, read)));
            case "threads" -> {
                for (String kind : List.of("stream", "thread", "virtual", "future", "initializer")) {
                    show(() -> hopeful(dir, kind));
                }
            }
            case "circumstance" -> {
                for (String kind : List.of("io", "timeout", "interrupt", "error", "own", "map", "fork")) {
                    show(() -> hopeful(dir, kind));
                    Probe.mark(dir, kind);
                    show(() -> hopeful(dir, kind));
                }
            }
            case "killed" -> show(() -> relay(dir, 0, 2));
            case "crashes" -> {
                Fork<Integer> sound = Knotwork.fork(() -> innocents(dir, 0));
                show(() -> crashes(dir, 500));
                show(sound::join);
            }
            default -> beside(dir, arguments[0], Integer.parseInt(arguments[2]));
        }
    }

    /** Harmful calls among innocent ones, and then the same calls once they do no harm. */
    static void beside(String dir, String kind, int count) {
        Fork<Integer> before = Knotwork.fork(() -> innocents(dir, 0));
        List<Fork<Integer>> harmful = range(count).stream()
                .map(i -> Knotwork.fork(() -> guardian(dir, kind, i)))
                .toList();
        Fork<Integer> after = Knotwork.fork(() -> innocents(dir, 1));
        harmful.forEach(fork -> show(fork::join));
        show(() -> before.join() + after.join());
        Probe.mark(dir, "cured");
        show(() -> guardian(dir, kind, 0));
    }

    @Knot
    static int crashes(String dir, int count) {
        return Knotwork.map(range(count), i -> guardian(dir, "segfault", i)).size();
    }

    @Knot
    static int innocents(String dir, int batch) {
        return Knotwork.map(range(100), i -> innocent(dir, batch, i)).stream()
                .mapToInt(one -> one)
                .sum();
    }

    /** It catches everything, so it would give a wrong answer if it were hit by its neighbour's want of memory. */
    @Knot
    static int innocent(String dir, int batch, int number) {
        try {
            LockSupport.parkNanos(20_000_000);
            return new byte[4_000_000].length / 4_000_000;
        } catch (Throwable anything) {
            return 0;
        }
    }

    @Knot
    static int guardian(String dir, String kind, int number) {
        try {
            return harm(dir, kind, number);
        } catch (Throwable anything) {
            return -1;
        }
    }

    @Knot
    static int harm(String dir, String kind, int number) throws Exception {
        if (Probe.exists(dir, "cured")) {
            return 7;
        }
        switch (kind) {
            case "exit" -> System.exit(3);
            case "halt" -> Runtime.getRuntime().halt(3);
            case "reflection" -> Runtime.class.getMethod("halt", int.class).invoke(Runtime.getRuntime(), 3);
            case "segfault" -> MemorySegment.ofAddress(8).reinterpret(8).set(ValueLayout.JAVA_LONG, 0, 1);
            case "huge" -> {
                return new long[Integer.MAX_VALUE - 8].length;
            }
            default -> {
                List<long[]> held = kind.equals("leak") ? HOARD : new LinkedList<>();
                while (true) {
                    held.add(new long[8]);
                }
            }
        }
        return 0;
    }

    @Knot
    static int ping(String dir, int at, int size) {
        LockSupport.parkNanos(20_000_000);
        return pong(dir, (at + 1) % size, size);
    }

    @Knot
    static int pong(String dir, int at, int size) {
        return Knotwork.map(List.of(0, 1), i -> i == 0 ? 0 : ping(dir, (at + 1) % size, size)).getLast();
    }

    @Knot
    static int itself(String dir) {
        return itself(dir) + 1;
    }

    @Knot
    static int relay(String dir, int number, int hops) {
        return hops == 0 ? slow(dir) : relay(dir, number, hops - 1);
    }

    /** Says which process runs it, and goes on until it is told to stop. */
    @Knot
    static int slow(String dir) {
        Probe.append(dir, "pids", Probe.pid() + "\n");
        while (!Probe.exists(dir, "go")) {
            LockSupport.parkNanos(10_000_000);
        }
        return 1;
    }

    @Knot
    static int endless(String dir, int depth) {
        return endless(dir, depth + 1) + 1;
    }

    @Knot
    static int bushy(String dir, int depth, long path) {
        return Knotwork.map(List.of(1, 2), side -> bushy(dir, depth + 1, path * 1_000_003 + side)).size();
    }

    static class Wordy extends RuntimeException {
        final StringBuilder words = new StringBuilder("many words");

        Wordy() {
            super("no luck");
        }
    }

    @Knot
    static String wordy(String dir) {
        throw new Wordy();
    }

    @Knot
    static String curious(String dir, boolean read) {
        try {
            return wordy(dir);
        } catch (Wordy e) {
            return read ? "" + e.words : e.getMessage();
        }
    }

    static int plain(int depth) {
        return plain(depth + 1) + 1;
    }

    static class Constants {
        static final int VALUE = leaf("constant", 1);
    }

    @Knot
    static int leaf(String dir, int number) {
        LockSupport.parkNanos(5_000_000);
        return number;
    }

    @Knot
    static int hopeful(String dir, String kind) {
        try {
            return switch (kind) {
                case "cycle" -> hopeful(dir, kind);
                case "stream" -> range(100).parallelStream().mapToInt(i -> leaf(dir, i)).sum();
                case "thread" -> on(Thread.ofPlatform(), dir);
                case "virtual" -> on(Thread.ofVirtual(), dir);
                case "future" -> CompletableFuture.supplyAsync(() -> leaf(dir, 1)).join();
                case "initializer" -> Constants.VALUE;
                case "own" -> Probe.exists(dir, kind) ? 7 : plain(0);
                case "map" -> Knotwork.map(range(3), i -> quietly(dir, kind)).getFirst();
                case "fork" -> Knotwork.fork(() -> quietly(dir, kind)).join();
                default -> flaky(dir, kind);
            };
        } catch (Throwable anything) {
            return -1;
        }
    }

    static int quietly(String dir, String kind) {
        try {
            return flaky(dir, kind);
        } catch (Throwable anything) {
            return -1;
        }
    }

    static int on(Thread.Builder builder, String dir) throws InterruptedException {
        int[] result = {-1};
        builder.start(() -> result[0] = leaf(dir, 1)).join();
        return result[0];
    }

    @Knot
    static int flaky(String dir, String kind) throws Exception {
        if (Probe.exists(dir, kind)) {
            return 7;
        }
        throw switch (kind) {
            case "timeout" -> new IllegalStateException(new TimeoutException());
            case "interrupt" -> new InterruptedException();
            case "error" -> throw new AssertionError();
            default -> new IOException();
        };
    }

    static List<Integer> range(int count) {
        return IntStream.range(0, count).boxed().toList();
    }

    static void show(Supplier<?> call) {
        try {
            System.out.println(call.get());
        } catch (Throwable thrown) {
            System.out.println(thrown);
        }
    }
}
