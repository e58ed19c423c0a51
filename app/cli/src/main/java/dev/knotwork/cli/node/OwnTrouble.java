package dev.knotwork.cli.node;

import dev.knotwork.code.library.CodeCache;
import dev.knotwork.guard.jdk.PatchedJdk;
import dev.knotwork.worker.restart.Restart;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a worker out of its cluster while its cache folder is of no use, so that others get its calls and none fails.
 * It leaves, and the JVM that replaces it joins only once the folder is sound.
 */
final class OwnTrouble {
    private static final Logger LOG = LoggerFactory.getLogger(OwnTrouble.class);
    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);
    private static final Duration TO_LEAVE = Duration.ofSeconds(2);

    private final Consumer<Runnable> leave;
    private final AtomicBoolean leaving = new AtomicBoolean();

    /** @param leave hands the worker's calls back, and then runs its argument */
    OwnTrouble(Consumer<Runnable> leave) {
        this.leave = leave;
    }

    /** Returns once there is the room that the last JVM lacked. */
    static void awaitRoom() {
        long bytes = Restart.roomLacked();
        for (boolean told = false; Restart.roomLacked() > 0; told = true) {
            try {
                CodeCache.requireRoom(bytes);
                Restart.noteRoomLacked(0);
            } catch (IOException e) {
                if (!told) {
                    LOG.warn("This worker takes no calls until it can write {} bytes to its cache: {}", bytes, "" + e);
                }
                LockSupport.parkNanos(LOOK_EVERY.toNanos());
            }
        }
    }

    void watch() {
        CodeCache.whenUnusable((bytes, cause) -> {
            Restart.noteRoomLacked(Math.max(bytes, Restart.roomLacked()));
            handBack("it cannot write to its cache: " + cause);
        });
        // The JDK opens its libraries and its time zones when they are first needed, and starts processes by a helper.
        Restart.essential("jdk-watch").start(() -> {
            while (PatchedJdk.isPresent()) {
                LockSupport.parkNanos(LOOK_EVERY.toNanos());
            }
            handBack("the JDK that it runs on has been deleted");
        });
    }

    /** It never returns, so the call that met the trouble has no outcome here. */
    private void handBack(String reason) {
        if (!leaving.getAndSet(true)) {
            LOG.warn("Handing back its calls and starting again, because {}", reason);
            leave.accept(() -> Restart.after(Restart.PLANNED));
        }
        for (long until = System.nanoTime() + TO_LEAVE.toNanos(); ; ) {
            Thread.interrupted();
            LockSupport.parkNanos(LOOK_EVERY.toNanos());
            if (System.nanoTime() - until > 0) {
                Restart.after(Restart.PLANNED);
            }
        }
    }
}
