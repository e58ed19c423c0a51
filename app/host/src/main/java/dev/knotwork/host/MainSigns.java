package dev.knotwork.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** How a submitted {@code main} tells its own machine that it lives, and that it has chosen to exit. That needs no cluster. */
public final class MainSigns {
    private static volatile @Nullable Path own;

    private MainSigns() {}

    public static Path pulseIn(Path folder) {
        return folder.resolve("pulse");
    }

    public static Path exitIn(Path folder, int status) {
        return folder.resolve("exit-" + (status & 0xff));
    }

    /** It is there if Knotwork has halted {@code main}, whose files may then be half written. */
    static Path haltIn(Path folder) {
        return folder.resolve("halted");
    }

    /** It is there until a write of {@code main}'s finds a disk full. Removing it takes no room. */
    static Path roomIn(Path folder) {
        return folder.resolve("room");
    }

    static void metFullDisk() {
        Path folder = own;
        if (folder != null) {
            var _ = roomIn(folder).toFile().delete();
        }
    }

    /** Says that this process is about to be halted, and that another attempt would fare no better. */
    static void halting(int status) {
        Path folder = own;
        try {
            if (folder != null) {
                Files.write(haltIn(folder), new byte[0]);
                exiting(status);
            }
        } catch (IOException _) {
            // With neither sign it counts as a crash.
        }
    }

    /** Makes this process the {@code main} of the attempt in that folder. */
    public static void begin(Path folder) {
        own = folder;
        Thread.ofPlatform().name("knotwork-pulse").daemon().start(() -> {
            for (long beat = 0; ; beat++) {
                try {
                    Files.setLastModifiedTime(pulseIn(folder), FileTime.from(beat, TimeUnit.SECONDS));
                } catch (IOException _) {
                    // If that lasts, the attempt is taken for frozen.
                }
                Thread.interrupted();
                LockSupport.parkNanos(TimeUnit.SECONDS.toNanos(1));
            }
        });
    }

    /** Says that the program itself exits so, if it is a submitted one. */
    public static void exiting(int status) {
        Path folder = own;
        if (folder != null) {
            try {
                Files.createFile(exitIn(folder, status));
            } catch (IOException _) {
                // The run's goodbye says the same.
            }
        }
    }
}
