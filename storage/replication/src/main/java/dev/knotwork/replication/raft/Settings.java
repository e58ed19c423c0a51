package dev.knotwork.replication.raft;

import dev.knotwork.replication.Group;
import dev.knotwork.replication.link.Timing;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.slf4j.LoggerFactory;

/**
 * Sizes and times, and what Ratis is told. Tests shrink the sizes.
 *
 * @param checkpointBytes how much a group applies between checkpoints
 * @param keptBytes how much log a group keeps for a member that lags
 * @param fatal takes errors that nothing expected
 */
public record Settings(long segmentBytes, long checkpointBytes, long keptBytes, Thread.UncaughtExceptionHandler fatal) {
    public static final Settings DEFAULT = new Settings(8 << 20, 64 << 20, 256 << 20, Settings::halt);

    /** Ratis keeps a record on the heap for each entry in the log, so small entries are limited by number. */
    static final int KEPT_ENTRIES = 100_000;

    /** The largest entry with Ratis's fields around it. */
    static final int MAX_RECORD_BYTES = Group.MAX_ENTRY_BYTES + 4096;

    /** Ratis writes zeros this far ahead. Each sync takes them to disk, where the next entry overwrites them. */
    private static final int PREALLOCATED_BYTES = 16 << 10;

    RaftProperties forRatis(Path logDir) {
        RaftProperties properties = new RaftProperties();
        RaftConfigKeys.Rpc.setType(properties, new RaftRpc.Type());
        RaftServerConfigKeys.setStorageDir(properties, List.of(logDir.toFile()));

        RaftServerConfigKeys.Rpc.setTimeoutMin(properties, millis(Timing.ELECTION_MIN_MILLIS));
        RaftServerConfigKeys.Rpc.setTimeoutMax(properties, millis(Timing.ELECTION_MAX_MILLIS));
        RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, millis(Timing.ELECTION_MAX_MILLIS));
        // By default a server that was paused for a minute closes itself.
        RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(36_500, TimeUnit.DAYS));
        // Nothing is ever retried under the same id, so the replies need not be kept.
        RaftServerConfigKeys.RetryCache.setExpiryTime(properties, millis(1000));

        Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(segmentBytes));
        Log.setPreallocatedSize(properties, SizeInBytes.valueOf(PREALLOCATED_BYTES));
        Log.setSegmentCacheNumMax(properties, 1);
        Log.Appender.setBufferByteLimit(properties, SizeInBytes.valueOf(MAX_RECORD_BYTES));
        Log.setWriteBufferSize(properties, SizeInBytes.valueOf(MAX_RECORD_BYTES + 8));
        // Above the limits on appends under way, so that a slow disk fails an append and never blocks its caller.
        Log.setQueueByteLimit(properties, SizeInBytes.valueOf(128 << 20));
        Log.setQueueElementLimit(properties, 8192);
        Log.setPurgeGap(properties, 1);
        // These would add an entry for each commit, and two thread hops to each append.
        Log.setLogMetadataEnabled(properties, false);
        Log.setAppendEntriesComposeEnabled(properties, false);
        return properties;
    }

    private static TimeDuration millis(int millis) {
        return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
    }

    private static void halt(Thread thread, Throwable error) {
        try {
            LoggerFactory.getLogger(Settings.class).error("Halting: {} failed", thread.getName(), error);
        } finally {
            Runtime.getRuntime().halt(70);
        }
    }
}
