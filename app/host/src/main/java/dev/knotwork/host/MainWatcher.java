package dev.knotwork.host;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The small process that runs a submitted {@code main}, and is the ancestor of all that it starts. The worker holds its standard
 * input open. However that ends, those processes and the attempt's folder go with it.
 *
 * <p>It reads a byte once the inputs are in place, prints empty lines to show that it lives, and then one more: why the attempt is lost, or else the exit status and the
 * number of processes that it had to kill.
 */
final class MainWatcher {
    /** Counting ticks leaves out the time for which the whole machine was paused. */
    static final int TICK_MILLIS = 100;

    static final int SILENT_SECONDS = 30;
    static final int LINGER_SECONDS = 30;

    private interface Task {
        void run() throws IOException;
    }

    private final Path folder;
    private final CompletableFuture<IOException> fault = new CompletableFuture<>();
    private final List<Thread> copiers = new ArrayList<>();

    @GuardedBy("this")
    private @Nullable Process main;

    @GuardedBy("this")
    private boolean over;

    private MainWatcher(Path folder) {
        this.folder = folder;
    }

    /** Takes the attempt's folder, the working folder, a mask in octal or none, and the command. */
    public static void main(String[] arguments) throws IOException {
        MainWatcher watcher = new MainWatcher(Path.of(arguments[0]));
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            watcher.killAll();
            remove(watcher.folder);
        }));
        if (System.in.read() < 0) {
            return;
        }
        Thread.ofPlatform().daemon().start(() -> {
            String line;
            try {
                line = watcher.run(
                        new File(arguments[1]), arguments[2], List.of(arguments).subList(3, arguments.length));
            } catch (IOException | InterruptedException | RuntimeException | Error e) {
                line = inWords(e);
            }
            System.out.println(line);
        });
        System.in.transferTo(OutputStream.nullOutputStream());
    }

    private String run(File work, String umask, List<String> command) throws IOException, InterruptedException {
        Posix.adoptOrphans();
        if (!umask.isEmpty()) {
            Posix.umask(Integer.parseInt(umask, 8));
        }
        DiskWatch disk = new DiskWatch(folder);
        beside(disk::watch);
        Files.createFile(MainSigns.roomIn(folder));
        Path pulse = Files.createFile(MainSigns.pulseIn(folder));
        Process process = start(work, command);
        FileTime heard = null;
        for (int silent = 0; !process.waitFor(TICK_MILLIS, TimeUnit.MILLISECONDS); ) {
            check(disk);
            FileTime beat = Files.getLastModifiedTime(pulse);
            if (!beat.equals(heard)) {
                heard = beat;
                silent = 0;
                reap();
            } else if (++silent * TICK_MILLIS > SILENT_SECONDS * 1000) {
                throw new IOException("main stood still for " + SILENT_SECONDS + " seconds.");
            }
        }
        int status = process.exitValue();
        boolean chosen = status == 0 || Files.exists(MainSigns.exitIn(folder, status));
        for (int ticks = 0; chosen && reap() && ticks * TICK_MILLIS < LINGER_SECONDS * 1000; ticks++) {
            check(disk);
            Thread.sleep(TICK_MILLIS);
        }
        long killed = reap() ? Math.max(1, ProcessHandle.current().descendants().count()) : 0;
        killAll();
        for (Thread copier : copiers) {
            if (!copier.join(Duration.ofSeconds(SILENT_SECONDS))) {
                throw new IOException("Something holds main's output open.");
            }
        }
        check(disk);
        return status + " " + killed;
    }

    private synchronized Process start(File work, List<String> command) throws IOException {
        if (over) {
            throw new IOException("The attempt has been stopped.");
        }
        int out = pipeTo("out");
        int err = pipeTo("err");
        Process process = new ProcessBuilder(command)
                .directory(work)
                .redirectInput(new File("/dev/null"))
                .redirectOutput(descriptor(out))
                .redirectError(descriptor(err))
                .start();
        main = process;
        Posix.close(out);
        Posix.close(err);
        return process;
    }

    /**
     * Returns the end to write to. Opening {@code /dev/stdout} would empty a plain file, and the JDK closes its own pipes when
     * {@code main} ends, though its children may go on.
     */
    private int pipeTo(String name) throws IOException {
        int[] ends = Posix.pipe();
        InputStream from = new FileInputStream(descriptor(ends[0]));
        Posix.close(ends[0]);
        copiers.add(beside(() -> {
            try (OutputStream to = Files.newOutputStream(folder.resolve(name))) {
                from.transferTo(to);
            }
        }));
        return ends[1];
    }

    static String inWords(Throwable failure) {
        return failure.getClass() == IOException.class ? String.valueOf(failure.getMessage()) : failure.toString();
    }

    private static File descriptor(int number) {
        return new File("/proc/self/fd/" + number);
    }

    private Thread beside(Task task) {
        return Thread.ofPlatform().daemon().start(() -> {
            try {
                task.run();
            } catch (IOException | RuntimeException | Error e) {
                fault.complete(new IOException(inWords(e), e));
            }
        });
    }

    private void check(DiskWatch disk) throws IOException {
        System.out.println();
        disk.probe();
        if (!Files.exists(MainSigns.roomIn(folder))) {
            throw new IOException("A write of main's has found a disk full.");
        }
        if (fault.isDone()) {
            throw fault.join();
        }
    }

    /** Lets go of the adopted processes that have ended. Returns whether any process is left. */
    private synchronized boolean reap() {
        Process own = main;
        if (own == null || !own.isAlive()) {
            return Posix.reapAll();
        }
        // Only the JDK may wait for main itself.
        ProcessHandle.current()
                .children()
                .filter(child -> child.pid() != own.pid())
                .forEach(child -> Posix.reap(child.pid()));
        return true;
    }

    private synchronized void killAll() {
        over = true;
        for (int round = 0; reap() && round < 1000; round++) {
            ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(10));
        }
    }

    /** Removes an attempt's folder, whatever modes it has left there. It does not wait. */
    static void remove(Path folder) {
        try {
            new ProcessBuilder("sh", "-c", "chmod -R u+rwx \"$0\"; rm -rf \"$0\"", folder.toString())
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
        } catch (IOException _) {
            // It is a temporary folder.
        }
    }
}
