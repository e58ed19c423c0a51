import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Maps whose lambdas are slow enough to be handed to other threads part of the way through. It takes a folder. */
public class SlowLambdas {
    static final List<Integer> ITEMS = IntStream.range(0, 12).boxed().toList();

    public static void main(String[] arguments) {
        String last = arguments[0] + "/main";
        System.out.println(Knotwork.map(ITEMS, i -> meet(last, slowly(i))));
        System.out.println(inAFunction(arguments[0] + "/function"));

        List<Integer> seen = new ArrayList<>();
        try {
            Knotwork.map(ITEMS, i -> failFirst(arguments[0] + "/failing", slowly(noteLast(seen, i))));
        } catch (IllegalStateException e) {
            System.out.println(e.getMessage() + " " + seen);
        }
    }

    @Knot
    static List<Integer> inAFunction(String last) {
        return Knotwork.map(ITEMS, i -> meet(last, slowly(i)));
    }

    /** The first call ends only once the last but one has begun. It gives -1 if that takes a minute. */
    @Knot
    static int meet(String file, int item) {
        if (item == ITEMS.size() - 2) {
            Probe.mark(file, "");
        }
        for (long began = Probe.nanoTime(); item == 0 && !Probe.exists(file, ""); ) {
            if (Probe.nanoTime() - began > 60_000_000_000L) {
                return -1;
            }
            LockSupport.parkNanos(10_000_000);
        }
        return item;
    }

    @Knot
    static int failFirst(String file, int item) {
        if (meet(file, item) == 0) {
            throw new IllegalStateException("first");
        }
        return item;
    }

    /** A loop would have thrown before it came to the last item, so that must leave no mark. */
    static int noteLast(List<Integer> seen, int item) {
        if (item == ITEMS.size() - 1) {
            System.out.println("too far");
            seen.add(item);
        }
        return item;
    }

    static int slowly(int item) {
        for (long began = Probe.nanoTime(); Probe.nanoTime() - began < 100_000_000; ) {
            Thread.onSpinWait();
        }
        return item;
    }
}
