import dev.knotwork.Cache;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.io.*;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.*;

/** Functions that carry on after an interrupt, an exception, a timeout or a busy lock. */
public class Disturbances {
    static final Lock SOLVER = new ReentrantLock();
    static final Semaphore LICENCE = new Semaphore(1);
    static final Object[] MONITORS = {new Object(), new Object()};

    @Cache static final Map<String, CompletableFuture<Integer>> FUTURES = new ConcurrentHashMap<>();
    @Cache static final Map<String, Integer> VALUES = new ConcurrentHashMap<>();

    static final class Table {
        static final int ROWS = steps(35);
    }

    static int steps(int count) {
        int done = 0;
        try {
            for (; done < count; done++) Thread.sleep(100);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        return done;
    }

    @Knot static int slow(String dir) { return steps(50); }

    /** It cannot end before the first user's process, which is the one that is cancelled. */
    static int stepsAfter(long firstUser) {
        while (Probe.isAlive(firstUser)) {
            if (steps(1) == 0) return 0;
        }
        return steps(50);
    }

    @Knot static int slowAfter(String dir, long firstUser) { return stepsAfter(firstUser); }

    /** Each user's call writes a file as it begins. */
    @Knot
    static int shared(String dir, String kind, int user, long firstUser) {
        Probe.mark(dir, "begun" + user);
        return switch (kind) {
            case "sleep" -> slowAfter(dir, firstUser);
            case "initializer" -> Table.ROWS;
            case "failed-future" -> throughFuture(dir, () -> slowAfter(dir, firstUser));
            case "forgotten-future" -> throughFuture(dir, () -> stepsAfter(firstUser));
            default -> {
                Integer known = VALUES.get(dir);
                if (known != null) yield known;
                int value;
                try {
                    value = slowAfter(dir, firstUser);
                } catch (RuntimeException e) {
                    value = -1;
                }
                VALUES.put(dir, value);
                yield value;
            }
        };
    }

    static int throughFuture(String key, java.util.function.IntSupplier work) {
        CompletableFuture<Integer> mine = new CompletableFuture<>();
        CompletableFuture<Integer> known = FUTURES.putIfAbsent(key, mine);
        if (known != null) return known.exceptionally(_ -> -1).join();
        try {
            mine.complete(work.getAsInt());
        } catch (RuntimeException e) {
            mine.completeExceptionally(e);
        }
        return mine.join();
    }

    @Knot
    static int underMonitor(String dir, int i) {
        int first;
        synchronized (MONITORS[i % 2]) {
            first = slow(dir);
        }
        return first + steps(3);
    }

    @Knot
    static boolean tries(String kind, int i) throws InterruptedException {
        boolean got = switch (kind) {
            case "lock" -> SOLVER.tryLock();
            case "timed-lock" -> SOLVER.tryLock(1, TimeUnit.MILLISECONDS);
            default -> LICENCE.tryAcquire();
        };
        if (got) {
            steps(2);
            if (kind.equals("semaphore")) LICENCE.release(); else SOLVER.unlock();
        }
        Semaphore own = new Semaphore(0);
        return got && !own.tryAcquire();
    }

    /** The test lists this class. It catches nothing, since what a listed class catches is no fault. */
    static final class Disk {
        static Path write(Path file, OpenOption... options) throws IOException { return Files.writeString(file, "", options); }
        static void makeFolderOf(Path file) throws IOException { Files.createDirectories(file.getParent()); }
        static OutputStream full() throws IOException { return new FileOutputStream("/dev/full"); }
    }

    /** Whether it has met no fault. Most kinds meet theirs every time. */
    @Knot
    static boolean sound(String dir, String kind) throws Exception {
        CompletableFuture<Boolean> never = new CompletableFuture<>();
        Path missing = Path.of(dir, "missing", "file");
        try {
            switch (kind) {
                case "file" -> Disk.write(missing);
                case "once" -> {
                    try {
                        Disk.write(missing);
                    } finally {
                        Disk.makeFolderOf(missing);
                    }
                }
                case "writer" -> {
                    PrintWriter full = new PrintWriter(Disk.full());
                    full.print("lost");
                    return !full.checkError();
                }
                case "task" -> {
                    ExecutorService pool = Executors.newSingleThreadExecutor();
                    Future<?> task = pool.submit(() -> Disk.write(missing, StandardOpenOption.APPEND));
                    pool.close();
                    return task.state() == Future.State.SUCCESS;
                }
                case "latch" -> { return new CountDownLatch(1).await(1, TimeUnit.MILLISECONDS); }
                case "poll" -> { return new LinkedBlockingQueue<>().poll(1, TimeUnit.MILLISECONDS) != null; }
                case "get" -> never.get(1, TimeUnit.MILLISECONDS);
                case "future" -> { return never.completeOnTimeout(false, 1, TimeUnit.MILLISECONDS).join(); }
                case "join" -> {
                    Thread other = Thread.ofPlatform().start(never::join);
                    other.join(1);
                    return !never.complete(true);
                }
                case "in-time" -> {
                    BlockingQueue<Boolean> queue = new LinkedBlockingQueue<>(List.of(false));
                    return !queue.poll(1, TimeUnit.MINUTES) && new CountDownLatch(0).await(1, TimeUnit.MINUTES);
                }
                default -> {
                    try {
                        new DataInputStream(InputStream.nullInputStream()).readInt();
                    } catch (EOFException endOfData) {
                        return true;
                    }
                }
            }
            return true;
        } catch (IOException | TimeoutException e) {
            return false;
        }
    }

    public static void main(String[] args) throws Exception {
        String dir = args[1];
        switch (args[0]) {
            case "shared" -> System.out.println(shared(dir, args[2], Integer.parseInt(args[3]), Long.parseLong(args[4])));
            case "monitors" -> System.out.println(Knotwork.map(List.of(0, 1, 2, 3), i -> underMonitor(dir, i)));
            case "tries" -> {
                List<Boolean> all = new ArrayList<>();
                for (int i = 0; i < 4; i++) all.add(tries(args[2], i));
                System.out.println(all);
            }
            default -> System.out.println(sound(dir, args[2]));
        }
    }
}
