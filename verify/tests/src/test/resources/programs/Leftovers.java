import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.util.List;
import java.util.stream.IntStream;

/** Many short calls, of which some leave a mark on their thread. It prints how many found one. */
public class Leftovers {
    @dev.knotwork.Cache
    static final ThreadLocal<String> LOCAL = new ThreadLocal<>();
    @dev.knotwork.Cache
    static final ThreadLocal<String> INHERITABLE = new InheritableThreadLocal<>();

    @Knot
    static int marksFound(int number) {
        Thread thread = Thread.currentThread();
        boolean found = thread.isInterrupted()
                || Probe.threadName().equals("marked")
                || thread.getUncaughtExceptionHandler() != thread.getThreadGroup()
                || thread.getContextClassLoader() != Leftovers.class.getClassLoader();
        switch (number % 50) {
            case 0 -> thread.interrupt();
            case 10 -> thread.setName("marked");
            case 20 -> thread.setUncaughtExceptionHandler((_, _) -> {});
            case 30 -> thread.setContextClassLoader(null);
            case 40, 41 -> found |= swap(LOCAL);
            case 45, 46 -> found |= swap(INHERITABLE);
            default -> {}
        }
        return found ? 1 : 0;
    }

    static boolean swap(ThreadLocal<String> local) {
        boolean found = local.get() != null;
        local.set("marked");
        return found;
    }

    @Knot
    static int all(int count) {
        List<Integer> found = Knotwork.map(IntStream.range(0, count).boxed().toList(), i -> marksFound(i));
        return found.stream().mapToInt(each -> each).sum();
    }

    public static void main(String[] arguments) {
        System.out.println(all(20_000));
    }
}
