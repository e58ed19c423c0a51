import dev.knotwork.Fork;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.io.FileWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.locks.LockSupport;
import signals.Signals;

/** Says whether the calls of each shape ran side by side, in main and in a function. It takes a folder. */
public class Abreast {
    static final List<Integer> ITEMS = List.of(0, 1, 2, 3, 4, 5, 6, 7);

    /**
     * Each shape keeps a slot until it has had another, so they must not run together. Looking ahead would start them all,
     * unless each took the verdict on the one before.
     */
    public static void main(String[] arguments) {
        String verdict = "";
        for (String shape : List.of("last", "arithmetic", "add", "draw", "loop", "forks", "forks-arithmetic")) {
            verdict = run(shape, arguments[0] + "/" + verdict + "-main-" + shape);
            System.out.println(shape + " in main " + verdict);
            verdict = inAFunction(shape, arguments[0] + "/" + verdict + "-" + shape);
            System.out.println(shape + " in a function " + verdict);
        }
    }

    @Knot
    static String inAFunction(String shape, String file) {
        return run(shape, file);
    }

    static String run(String shape, String file) {
        List<Integer> met = new ArrayList<>();
        List<Fork<Integer>> forks = new ArrayList<>();
        Random random = new Random(1);
        switch (shape) {
            case "last" -> met.addAll(Knotwork.map(ITEMS, i -> meet(file, i, 0)));
            case "arithmetic" -> met.addAll(Knotwork.map(ITEMS, i -> 2 * meet(file, i, 0)));
            case "add" -> Knotwork.map(ITEMS, i -> met.add(meet(file, i, 0)));
            case "draw" -> met.addAll(Knotwork.map(ITEMS, i -> meet(file, i, random.nextInt())));
            case "loop" -> {
                for (int i : ITEMS) {
                    met.add(meet(file, i, 0));
                }
            }
            case "forks" -> {
                for (int i : ITEMS) {
                    forks.add(Knotwork.fork(() -> meet(file, i, 0)));
                }
            }
            default -> {
                for (int i : ITEMS) {
                    forks.add(Knotwork.fork(() -> 2 * meet(file, i, 0)));
                }
            }
        }
        forks.forEach(fork -> met.add(fork.join()));
        return met.contains(0) ? "serial" : "parallel";
    }

    /** The call for item 3 waits until the last has begun. It gives 0 if that takes a minute. */
    @Knot
    static int meet(String file, int item, int draw) {
        if (item < 0) {
            complain(file);
        }
        if (item == ITEMS.getLast()) {
            Signals.give(file);
        }
        for (long began = Probe.nanoTime(); item == 3 && !Signals.isGiven(file); ) {
            if (Probe.nanoTime() - began > 60_000_000_000L) {
                return 0;
            }
            LockSupport.parkNanos(10_000_000);
        }
        return 1;
    }

    /** No call comes here, and that any could must cost them nothing. */
    static void complain(String file) {
        try (Writer log = new FileWriter(file + ".log", true)) {
            log.write("a negative item");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
