import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Many callers that gather at one call, and then all make another. Each of the two returns only when a file of its name
 * exists. The functions are impure on purpose: they leave bytes in files, so that a test can count them without
 * trusting the cluster's own figures. Given no number of callers, it makes only the second call. A caller keeps its slot until
 * the file "spread" exists, so that no worker can take them all.
 */
public class HotKey {
    public static void main(String[] arguments) throws IOException {
        Files.createDirectories(Path.of(arguments[0], "start-callers"));
        Files.createDirectories(Path.of(arguments[0], "hot-callers"));
        if (arguments.length == 1) {
            gate(arguments[0], "hot");
            return;
        }
        List<Double> values = callers(arguments[0], Integer.parseInt(arguments[1]));
        System.out.println(values.size() + " callers got " + Set.copyOf(values).size() + " value");
    }

    @Knot
    static List<Double> callers(String dir, int count) {
        return Knotwork.map(IntStream.range(0, count).boxed().toList(), number -> caller(dir, number));
    }

    @Knot
    static double caller(String dir, int number) {
        Probe.mark(dir, "start-callers/" + Probe.pid());
        awaitFile(dir, "spread");
        // The second call needs the first one's result, or it would be started early.
        String next = gate(dir, "start") < 1 ? "hot" : "never";
        Probe.mark(dir, "hot-callers/" + Probe.pid());
        return gate(dir, next);
    }

    @Knot
    static double gate(String dir, String name) {
        Probe.mark(dir, name + "-executions");
        awaitFile(dir, name);
        return Probe.random();
    }

    static void awaitFile(String dir, String name) {
        while (!Probe.exists(dir, name)) {
            LockSupport.parkNanos(10_000_000);
        }
    }
}
