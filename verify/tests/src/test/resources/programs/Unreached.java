import dev.knotwork.Fork;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Sound programs in which work that is started early would go wrong. It takes a kind and a folder. */
public class Unreached {
    public static void main(String[] arguments) throws Exception {
        System.out.println(run(arguments[0], "main", arguments[1]));
        System.out.println(inAFunction(arguments[0], arguments[1]));
    }

    @Knot
    static String inAFunction(String kind, String folder) throws Exception {
        return run(kind, "function", folder);
    }

    static String run(String kind, String place, String folder) throws Exception {
        String salt = kind + place;
        try {
            return String.valueOf(
                    switch (kind) {
                        case "rejected" -> rejected(salt);
                        case "checked" -> Knotwork.map(upTo(20), i -> i == 0 ? validate(salt, 0) : years(salt, -i));
                        case "stale" -> stale(salt);
                        case "helper" -> validate(salt, 0) + years(salt, 1 + yearsHere(0));
                        case "cycle" -> basket(salt);
                        case "deep" -> Knotwork.map(upTo(2), i -> i == 0 ? refuseAfter(salt, 8) : endless(salt, 0));
                        case "fed" -> fed(salt);
                        case "early-read" -> earlyRead(salt, Path.of(folder, place));
                        case "threads" -> place.equals("main") ? threads(salt) : "";
                        default -> memory(salt);
                    });
        } catch (IllegalArgumentException e) {
            return e.getMessage();
        }
    }

    static List<Integer> upTo(int count) {
        return IntStream.range(0, count).boxed().toList();
    }

    static List<Long> rejected(String salt) {
        List<Long> table = new ArrayList<>();
        for (int percent = -6; percent <= 2; percent++) {
            try {
                validate(salt, percent);
                table.add(years(salt, percent));
            } catch (IllegalArgumentException e) {
                table.add(-1L);
            }
        }
        return table;
    }

    /** Its own call needs a slot once the early ones have taken them all. */
    @Knot
    static long validate(String salt, int percent) {
        LockSupport.parkNanos(200_000_000);
        if (percent < least(salt, percent)) {
            throw new IllegalArgumentException("the rate must be positive");
        }
        return 0;
    }

    @Knot
    static int least(String salt, int percent) {
        return 1;
    }

    @Knot
    static long years(String salt, long percent) {
        return yearsHere(percent);
    }

    /** It never ends for a rate of 0 or less. */
    static long yearsHere(long percent) {
        long years = 0;
        for (double value = 1; value < 2; value *= 1 + percent / 100.0) {
            years++;
        }
        return years;
    }

    /** The first item sets the rate. The others would never end without it, in their lambdas or in their calls. */
    static List<Long> stale(String salt) {
        long[] rate = {0};
        return Knotwork.map(upTo(12), i -> {
            if (i == 0) {
                rate[0] = 5 + validate(salt, 1);
            }
            return 1 + (i % 2 == 0 ? yearsHere(rate[0]) : years(salt + i, rate[0]));
        });
    }

    @Knot
    static long refuseAfter(String salt, int seconds) {
        pause(1000 * seconds);
        throw new IllegalArgumentException("no quote");
    }

    @Knot
    static long basket(String salt) {
        try {
            return Knotwork.map(upTo(2), i -> i == 0 ? refuseAfter(salt, 4) : index(salt))
                    .size();
        } catch (IllegalArgumentException e) {
            return least(salt, 0);
        }
    }

    @Knot
    static long index(String salt) {
        return basket(salt) + 1;
    }

    @Knot
    static long endless(String salt, int depth) {
        return endless(salt, depth + 1) + 1;
    }

    static int fed(String salt) throws InterruptedException {
        BlockingQueue<Integer> values = new LinkedBlockingQueue<>();
        Fork<Boolean> producer = Knotwork.fork(() -> values.add(least(salt, 1)));
        int value = values.take();
        producer.join();
        return value;
    }

    /** A short map on another thread ends while this one's items are still to change what both have captured. */
    static List<Integer> threads(String salt) throws InterruptedException {
        List<Integer> seen = new ArrayList<>();
        Object[] shared = {seen};
        Thread reader = Thread.ofPlatform()
                .start(() -> Knotwork.map(upTo(2), i -> pause(500) + least(salt, i) + shared.length));
        pause(200);
        Knotwork.map(upTo(3), i -> seen.add(pause(2000 - 400 * i) + i));
        reader.join();
        return seen;
    }

    static int pause(int millis) {
        for (long began = Probe.nanoTime(); Probe.nanoTime() - began < millis * 1_000_000L; ) {
            LockSupport.parkNanos(10_000_000);
        }
        return 0;
    }

    static List<String> earlyRead(String salt, Path path) {
        String file = path.toString();
        write(file, "old");
        long slowly = validate(salt, 1);
        write(file, "new" + slowly);
        List<String> texts = new ArrayList<>(List.of(read(file, 0)));
        texts.addAll(Knotwork.map(upTo(3), i -> read(file, i == 1 ? write(file, "newer" + validate(salt, 2)) : 2 + i)));
        Fork<String> before = Knotwork.fork(() -> read(file, 9));
        write(file, "newest");
        texts.add(before.join());
        return texts;
    }

    static int write(String file, String text) {
        Probe.save(Path.of(file).getParent().toString(), Path.of(file).getFileName().toString(), text);
        return 1;
    }

    @Knot(acceptFirstAnswer = true)
    static String read(String file, int edition) {
        try {
            return Files.readString(Path.of(file));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The arrays and results together are far larger than a worker's heap. */
    static long memory(String salt) {
        long total = 0;
        for (int i = 0; i < 100; i++) {
            double[] paths = new double[1_000_000];
            paths[i] = i;
            total += least(salt, (int) paths[i]);
        }
        for (int i = 0; i < 8000; i++) {
            total += row(salt, i).length;
        }
        return total;
    }

    @Knot
    static long[] row(String salt, int number) {
        return new java.util.Random(number).longs(6000).toArray();
    }
}
