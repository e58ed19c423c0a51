package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A fallback is not saved when it comes of a library's busy lock, or of a monitor's time limit. */
class BusyLibraryTest extends OnSharedCluster {
    @Test
    void aLibrarysTryGetsALockThatOnlyAnotherCallHolds() throws Exception {
        UserProgram library = UserProgram.ofSource("feed.Feed", """
                package feed;

                public class Feed {
                    private static final java.util.concurrent.locks.Lock LOCK = new java.util.concurrent.locks.ReentrantLock();

                    public static int price() throws InterruptedException {
                        if (!LOCK.tryLock()) return -1;
                        try {
                            Thread.sleep(1000);
                            return 100;
                        } finally {
                            LOCK.unlock();
                        }
                    }
                }
                """);

        String printed = cluster.run(program(library, """
                @Knot static int price(int id) {
                    try { return feed.Feed.price(); } catch (InterruptedException e) { throw new IllegalStateException(e); }
                }

                public static void main(String[] args) { System.out.print(Knotwork.map(upTo(3), id -> price(id))); }
                """));

        assertThat(printed).isEqualTo("[100, 100, 100]");
    }

    @Test
    void aMonitorsWaitIsAFaultOnlyIfItRunsOut() throws Exception {
        UserProgram program = program("""
                @Knot static boolean await(boolean isNotified) throws InterruptedException {
                    Object monitor = new Object();
                    synchronized (monitor) {
                        if (isNotified) new Thread(() -> { synchronized (monitor) { monitor.notify(); } }).start();
                        monitor.wait(isNotified ? 600_000 : 1);
                    }
                    return isNotified;
                }

                public static void main(String[] args) throws InterruptedException {
                    System.out.print(await(true));
                    System.out.print(await(false));
                }
                """);

        Command.Result result = cluster.knotwork("run", program.jar()).await();

        assertThat(result.out()).isEqualTo("true");
        assertThat(result.err()).contains("a wait that timed out");
    }
}
