import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * The analysts of bin/shares: {@code SharedDay ANALYSTS RUNS MICROS SECONDS}. Each has their own credentials, and makes a call
 * that is 12 deep about every five seconds. The first also starts so many large runs, whose calls take so long. It prints
 * "ready" once all are under way, and the small calls' times after so many seconds more.
 */
public class SharedDay {
    private static final boolean ASLEEP = System.getenv("ASLEEP") != null;
    private static final long SECOND = 1_000_000_000;

    @Knot
    static long chain(long seed, int depth) {
        return depth == 1 ? seed : chain(seed, depth - 1) + 1;
    }

    @Knot
    static long leaf(long seed, int micros, boolean asleep) {
        if (asleep) {
            try {
                Thread.sleep(micros / 1000, micros % 1000 * 1000);
            } catch (InterruptedException e) {
                throw new IllegalStateException(e);
            }
        }
        long x = seed;
        for (long round = asleep ? 0 : 700L * micros; round > 0; round--) {
            x = x * 6364136223846793005L + (x >>> 33);
        }
        return x;
    }

    @Knot
    static int book(long seed, int micros, boolean asleep) {
        return Knotwork.map(IntStream.range(0, 100).boxed().toList(), i -> leaf(100 * seed + i, micros, asleep))
                .size();
    }

    public static void main(String[] args) throws InterruptedException {
        List<Cluster> desks = IntStream.range(0, Integer.parseInt(args[0]))
                .mapToObj(SharedDay::connect)
                .toList();
        desks.forEach(SharedDay::smallCall);
        int micros = Integer.parseInt(args[2]);
        boolean asleep = ASLEEP;
        for (int run = 0; run < Integer.parseInt(args[1]); run++) {
            long seed = ThreadLocalRandom.current().nextLong();
            Thread.ofPlatform().start(() -> connect(0).mapRange(0, 100_000, i -> book(seed + i, micros, asleep)));
        }
        Queue<Long> millis = new ConcurrentLinkedQueue<>();
        for (Cluster desk : desks) {
            Thread.ofPlatform().start(() -> {
                while (true) {
                    LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(10 * SECOND));
                    millis.add(smallCall(desk));
                }
            });
        }
        Thread.sleep(15_000);
        millis.clear();
        System.out.println("ready");
        Thread.sleep(1000L * Integer.parseInt(args[3]));
        // One more from each, so that a desk whose calls never end cannot go unnoticed.
        desks.parallelStream().forEach(desk -> millis.add(smallCall(desk)));
        List<Long> all = millis.stream().sorted().toList();
        System.out.printf(
                "%d small calls: median %d ms, p99 %d ms, worst %d ms%n",
                all.size(), all.get(all.size() / 2), all.get(all.size() * 99 / 100), all.getLast());
        System.exit(0);
    }

    private static long smallCall(Cluster desk) {
        long seed = ThreadLocalRandom.current().nextLong();
        long start = System.nanoTime();
        if (desk.call(() -> chain(seed, 12)) != seed + 11) {
            System.out.println("wrong");
            System.exit(1);
        }
        return (System.nanoTime() - start) / 1_000_000;
    }

    private static Cluster connect(int analyst) {
        Path folder = Path.of(System.getenv("KNOTWORK_CREDENTIALS"), "users", "analyst-" + analyst);
        return Cluster.at(System.getenv("KNOTWORK_CLUSTER"))
                .credentials(folder)
                .notices(_ -> {})
                .connect();
    }
}
