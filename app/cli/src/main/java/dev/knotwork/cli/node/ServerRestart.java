package dev.knotwork.cli.node;

import dev.knotwork.host.Posix;
import dev.knotwork.net.LoopWatch;
import dev.knotwork.protocol.ThreadDump;
import java.io.IOException;
import java.time.Duration;

/** Starts a coordinator or a hub again after a fault of its own. To its peers and its files, that is a crash and a restart. */
final class ServerRestart {
    private static final int FAULTY = 70;
    private static final Duration TO_DESCRIBE = Duration.ofSeconds(5);

    private ServerRestart() {}

    /** From now on, a loop that stops turning or a thread that dies has this effect. */
    static void standBy() {
        Thread.setDefaultUncaughtExceptionHandler((_, fault) -> after(fault));
        LoopWatch.start(ServerRestart::after);
    }

    private static void after(Throwable fault) {
        if (isStopping()) {
            NodeCommand.LOG.warn("Could not stop cleanly", fault);
        } else {
            now(() -> ThreadDump.printFault(fault));
        }
    }

    /** Returns only if the process is stopping anyway. */
    static synchronized void now(Runnable sayWhy) {
        if (isStopping()) {
            return;
        }
        try {
            Thread.ofPlatform().name("describe").daemon().start(sayWhy).join(TO_DESCRIBE);
            Posix.startAgain();
        } catch (IOException | InterruptedException e) {
            NodeCommand.LOG.error("Halting, because this node cannot start itself again", e);
        } finally {
            Runtime.getRuntime().halt(FAULTY);
        }
    }

    private static boolean isStopping() {
        try {
            Runtime.getRuntime().removeShutdownHook(Thread.currentThread());
            return false;
        } catch (IllegalStateException _) {
            return true;
        }
    }
}
