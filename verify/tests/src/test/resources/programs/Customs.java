import dev.knotwork.Fork;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;

/** Sound but awkward Java inside functions, which must print on a cluster what it prints alone. */
public class Customs {
    private static final Object MONITOR = new Object();
    private static final Lock LOCK = new ReentrantLock();
    @dev.knotwork.Cache
    private static final Map<Integer, Long> MEMO = new ConcurrentHashMap<>();

    public static void main(String[] arguments) {
        for (String kind : List.of(
                "method", "block", "lock", "memo", "fork", "join", "map", "stream", "order", "mutation", "table")) {
            System.out.println(kind + " " + many(kind));
        }
    }

    @Knot
    static List<String> many(String kind) {
        return Knotwork.map(range(24), n -> one(kind, n));
    }

    @Knot
    static String one(String kind, int n) {
        return ""
                + switch (kind) {
                    case "method" -> method(n);
                    case "block" -> block(n);
                    case "lock" -> locked(n);
                    case "memo" -> MEMO.computeIfAbsent(n % 6, key -> leaf(key + 1000));
                    case "fork" -> forkUnderLock(n);
                    case "join" -> joinUnderLock(n);
                    case "map" -> mapUnderLock(n);
                    case "stream" -> IntStream.range(0, 10_000).parallel().map(i -> i % (n + 1)).sum();
                    case "order" -> firstThrown(n);
                    case "mutation" -> mutate(n);
                    default -> Table.SQUARES.get(n) + leaf(n);
                };
    }

    @Knot
    static synchronized long method(int n) {
        return n < 2 ? n : method(n - 1) + method(n - 2);
    }

    @Knot
    static long block(int n) {
        synchronized (MONITOR) {
            return n < 2 ? n : block(n - 1) + block(n - 2);
        }
    }

    @Knot
    static long locked(int n) {
        LOCK.lock();
        try {
            return n < 2 ? n : locked(n - 1) + locked(n - 2);
        } finally {
            LOCK.unlock();
        }
    }

    static long forkUnderLock(int n) {
        synchronized (MONITOR) {
            return Knotwork.fork(() -> needsMonitor(n)).join();
        }
    }

    /** The branch may begin before its parent takes the lock, or after. */
    static long joinUnderLock(int n) {
        Fork<Long> call = Knotwork.fork(() -> needsMonitor(n + 100));
        Fork<Long> lambda = Knotwork.fork(() -> needsMonitor(n + 200) + 1);
        leaf(n + 100);
        synchronized (MONITOR) {
            return call.join() + lambda.join();
        }
    }

    static List<Long> mapUnderLock(int n) {
        synchronized (MONITOR) {
            return Knotwork.map(range(3), i -> needsMonitor(300 + n + i));
        }
    }

    @Knot
    static long needsMonitor(int n) {
        long value = leaf(n);
        synchronized (MONITOR) {
            return value + 1;
        }
    }

    @Knot
    static long leaf(int n) {
        return n * 3L;
    }

    static String firstThrown(int n) {
        try {
            return "" + Knotwork.map(range(40), i -> picky(i, n));
        } catch (IllegalArgumentException e) {
            return e.getMessage();
        }
    }

    /** The first to throw is the slowest to. */
    @Knot
    static int picky(int i, int from) {
        if (i >= from) {
            LockSupport.parkNanos(i == from ? 30_000_000 : 0);
            throw new IllegalArgumentException("not " + i);
        }
        return i;
    }

    static String mutate(int n) {
        Box first = box();
        first.numbers()[0] += n;
        first.names().add("mine" + n);
        Box second = box();
        return first.names() + " " + second.numbers()[0] + " " + second.names() + " " + (same(first).numbers() == first.numbers());
    }

    record Box(int[] numbers, List<String> names) {}

    @Knot
    static Box box() {
        return new Box(new int[] {5}, new ArrayList<>(List.of("a")));
    }

    @Knot
    static Box same(Box box) {
        return box;
    }

    static class Table {
        static final List<Integer> SQUARES = Knotwork.map(range(24), i -> i * i);
    }

    static List<Integer> range(int count) {
        return IntStream.range(0, count).boxed().toList();
    }
}
