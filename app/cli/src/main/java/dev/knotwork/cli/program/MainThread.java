package dev.knotwork.cli.program;

import dev.knotwork.client.Blocking;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Runs a program as the {@code java} launcher does: on a thread named main, until its last non-daemon thread ends. */
final class MainThread {
    private final JarRun run;
    private final List<String> arguments;
    private final IntConsumer ended;
    private final AtomicBoolean silent = new AtomicBoolean();
    private volatile @Nullable Throwable uncaught;

    /** The program's threads inherit it, which tells them from Knotwork's own. */
    private final ThreadGroup group = new ThreadGroup("main") {
        @Override
        public void uncaughtException(Thread thread, Throwable thrown) {
            if (!silent.get()) {
                super.uncaughtException(thread, thrown);
            }
        }
    };

    /** @param ended is given the exit status */
    MainThread(JarRun run, List<String> arguments, IntConsumer ended) {
        this.run = run;
        this.arguments = arguments;
        this.ended = ended;
    }

    void start() {
        OrderedOutput.install();
        Thread.ofPlatform().group(group).name("main").daemon(false).start(this::runMain);
        Thread.ofPlatform().name("knotwork-reaper").daemon().start(this::awaitEnd);
    }

    /** From now on calls fail because the run is ending, which is not the program's fault. True the first time. */
    boolean silence() {
        return !silent.getAndSet(true);
    }

    /** What {@code main} threw, if it has. */
    @Nullable
    Throwable uncaught() {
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

    static StackTraceElement[] withoutLauncher(StackTraceElement[] trace) {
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
                || type.startsWith("dev.knotwork.code.");
    }

    private void awaitEnd() {
        try {
            for (Thread thread = anyUserThread(); thread != null; thread = anyUserThread()) {
                thread.join();
            }
            ended.accept(uncaught != null ? 1 : 0);
        } catch (InterruptedException e) {
            ended.accept(1);
        }
    }

    private @Nullable Thread anyUserThread() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> !thread.isDaemon() && group.parentOf(thread.getThreadGroup()))
                .findAny()
                .orElse(null);
    }
}
