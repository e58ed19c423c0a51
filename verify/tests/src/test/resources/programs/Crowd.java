import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Many callers of one call, which notes where and when it starts and returns a random value, so that any rerun shows.
 * The arguments are a folder, the number of groups of 250 callers, the value's size, and how long the call computes.
 */
public class Crowd {
    static final int GROUP = 250;

    record Job(String dir, int bytes, int seconds) {}

    public static void main(String[] arguments) {
        Job job = new Job(arguments[0], Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
        List<Long> values = all(job, Integer.parseInt(arguments[1]));
        System.out.println(values.size() + " callers got " + Set.copyOf(values).size() + " value");
    }

    @Knot
    static List<Long> all(Job job, int groups) {
        return Knotwork.map(range(groups), group -> group(job, group)).stream()
                .flatMap(List::stream)
                .toList();
    }

    @Knot
    static List<Long> group(Job job, int group) {
        return Knotwork.map(range(GROUP), number -> caller(job, group * GROUP + number));
    }

    /** It keeps its slot until the file "spread" exists, so that no worker can take all the callers. */
    @Knot
    static long caller(Job job, int number) {
        Probe.append(job.dir(), "callers-" + Probe.pid(), "x");
        awaitFile(job, "spread");
        return shared(job).hashCode();
    }

    /** Once it has computed, it waits for the file "go". */
    @Knot
    static String shared(Job job) {
        Probe.append(job.dir(), "starts", Probe.pid() + " " + Probe.currentTimeMillis() + "\n");
        Random random = new Random(Probe.randomLong());
        for (long end = Probe.nanoTime() + job.seconds() * 1_000_000_000L; Probe.nanoTime() < end; ) {
            random.nextLong();
        }
        awaitFile(job, "go");
        return random.ints(job.bytes(), 'a', 'z')
                .collect(StringBuilder::new, StringBuilder::appendCodePoint, StringBuilder::append)
                .toString();
    }

    static void awaitFile(Job job, String name) {
        while (!Probe.exists(job.dir(), name)) {
            LockSupport.parkNanos(10_000_000);
        }
    }

    static List<Integer> range(int count) {
        return IntStream.range(0, count).boxed().toList();
    }
}
