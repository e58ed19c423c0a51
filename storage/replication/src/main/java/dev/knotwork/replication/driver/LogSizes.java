package dev.knotwork.replication.driver;

import dev.knotwork.replication.folder.LogFiles;
import dev.knotwork.replication.folder.OutsideMark;
import dev.knotwork.replication.link.OutvotedException;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;

/**
 * The sizes of a group's log. Tests shrink them.
 *
 * @param checkpointBytes how much a group applies between checkpoints
 * @param keptBytes how much log a group keeps for a member that lags
 * @param holderBytes how much it keeps while that spares a holder a copy of the whole state. A store shares those files.
 * @param witnessBytes how much unsettled log makes a witness copy the state. A start reads all of it.
 * @param steadyMillis how long such a copy is kept once the holders are back
 * @param marks the folder of each member's {@link OutsideMark}
 * @param fatal takes errors that nothing expected
 */
public record LogSizes(
        long segmentBytes,
        long checkpointBytes,
        long keptBytes,
        long holderBytes,
        long witnessBytes,
        int steadyMillis,
        LogFiles.Sync sync,
        Path marks,
        Thread.UncaughtExceptionHandler fatal) {
    public static final LogSizes DEFAULT = new LogSizes(
            32 << 20,
            64 << 20,
            256 << 20,
            1 << 30,
            1 << 30,
            30_000,
            LogFiles.Sync.DISK,
            OutsideMark.chosenFolder(),
            LogSizes::halt);

    /** Each entry in the log has a header on the heap, so small entries are limited by number. */
    static final int KEPT_ENTRIES = 100_000;

    /** How much applied data a leader keeps on the heap for followers that lag. Beyond that it reads its log. */
    static final long CACHED_BYTES = 16 << 20;

    static final int ENTRIES_UNDER_WAY = 4096;
    static final long BYTES_UNDER_WAY = 64 << 20;

    /** The same, but a coordinator that is outvoted on its groups stops only if {@code remedy} returns. */
    public LogSizes whenOutvoted(Runnable remedy) {
        return new LogSizes(
                segmentBytes,
                checkpointBytes,
                keptBytes,
                holderBytes,
                witnessBytes,
                steadyMillis,
                sync,
                marks,
                (thread, error) -> {
                    if (error instanceof OutvotedException) {
                        remedy.run();
                    }
                    fatal.uncaughtException(thread, error);
                });
    }

    private static void halt(Thread thread, Throwable error) {
        try {
            LoggerFactory.getLogger(LogSizes.class).error("Halting: {} failed", thread.getName(), error);
        } finally {
            Runtime.getRuntime().halt(70);
        }
    }
}
