package dev.knotwork.driver;

import dev.knotwork.client.Blocking;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a program as the {@code java} launcher does, on a thread named main. {@link Shutdown} sees to its end. */
public final class MainThread {
    private final JarRun run;
    private final List<String> arguments;
    private volatile @Nullable Throwable uncaught;

    public MainThread(JarRun run, List<String> arguments) {
        this.run = run;
        this.arguments = arguments;
    }

    public void start() {
        OrderedOutput.install();
        Thread.ofPlatform().name("main").daemon(false).start(this::runMain);
    }

    /** What {@code main} threw, if it has. */
    public @Nullable Throwable uncaught() {
        return uncaught;
    }

    private void runMain() {
        try {
            run.program().runMain(arguments.toArray(String[]::new));
        } catch (Throwable thrown) {
            uncaught = thrown;
            thrown.setStackTrace(withoutLauncher(thrown.getStackTrace()));
            throw Blocking.rethrow(thrown);
        }
    }

    public static StackTraceElement[] withoutLauncher(StackTraceElement[] trace) {
        int end = trace.length;
        while (end > 0 && isLauncher(trace[end - 1].getClassName())) {
            end--;
        }
        return Arrays.copyOf(trace, end);
    }

    private static boolean isLauncher(String type) {
        return type.equals(Thread.class.getName())
                || type.startsWith("picocli.")
                || type.startsWith("dev.knotwork.cli.")
                || type.startsWith("dev.knotwork.driver.")
                || type.startsWith("dev.knotwork.json.")
                || type.startsWith("dev.knotwork.code.");
    }
}
