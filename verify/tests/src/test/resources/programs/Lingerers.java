import dev.knotwork.Knot;
import java.util.Timer;
import java.util.TimerTask;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Leaves a large table on the worker, and one of each kind of thread that would keep it there. */
public class Lingerers {
    static final int EDIT = 0;

    static class Library {
        static final long[][] TABLE = new long[40][131_072];
        static final ExecutorService POOL = Executors.newFixedThreadPool(2, Library::daemon);

        static {
            new Timer("lingerer", true).schedule(new TimerTask() {
                public void run() {}
            }, 10, 10);
            Executors.newSingleThreadScheduledExecutor(Library::daemon)
                    .scheduleAtFixedRate(() -> {}, 10, 10, TimeUnit.MILLISECONDS);
            daemon(() -> {
                while (true) {
                    try {
                        Thread.sleep(60_000);
                    } catch (Exception ignored) {
                        // It goes on, as many libraries' threads do.
                    }
                }
            }).start();
            daemon(() -> {
                while (true) {
                    LockSupport.parkNanos(1_000_000_000);
                }
            }).start();
        }

        static Thread daemon(Runnable work) {
            Thread thread = new Thread(work, "lingerer");
            thread.setDaemon(true);
            return thread;
        }
    }

    @Knot
    static long look() throws Exception {
        return EDIT + Library.POOL.submit(() -> Library.TABLE[1][1]).get();
    }

    public static void main(String[] args) throws Exception {
        System.out.println(look());
    }
}
