package dev.knotwork.client;

import dev.knotwork.protocol.Link;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Whether the control leader is out of reach, why, and since when. It tells the user once, and again when that ends. */
final class Outage {
    private static final String SILENT = "The cluster does not answer, so a majority of its coordinators may be down.";
    private static final long NOTICE_AFTER_NANOS = 3_000_000_000L;

    /** Longer than a client takes to move to another hub, and hear the same there. */
    private static final long SAME_OUTAGE_NANOS = 5_000_000_000L;

    private final Consumer<String> notices;
    private final RunProgress progress;
    private @Nullable String cause;

    /** The first of this outage. A node that is shut out too may take the client, and must not hide that the others refuse it. */
    private @Nullable String refusal;

    private boolean toldRefusal;
    private long since;
    private boolean noticed;
    private long heardAt;
    private long shardOutageUntil = Long.MIN_VALUE;
    private long noWorkerUntil = Long.MIN_VALUE;

    Outage(Consumer<String> notices, RunProgress progress) {
        this.progress = progress;
        this.notices = notices;
    }

    void begin(String why, long now) {
        if (cause == null) {
            since = now;
        }
        cause = why;
    }

    /** A link to a hub has closed, or did not open. */
    void lost(String reason, long now) {
        begin("The cluster cannot be reached (" + reason + ").", now);
        if (refusal == null && reason.startsWith(Link.REFUSED)) {
            refusal = reason;
        }
    }

    /** A link to a hub is up again, which does not yet mean that a leader is. */
    void linked() {
        cause = cause == null ? null : SILENT;
    }

    /** A leader has dealt with a call. */
    void heardLeader(long now) {
        end();
        heardAt = now;
    }

    /** A leader is in reach, though it may be unable to accept calls. */
    void end() {
        if (cause == null) {
            return;
        }
        if (noticed) {
            notices.accept("The cluster is back.");
        }
        cause = null;
        refusal = null;
        noticed = false;
        toldRefusal = false;
        progress.cutOff = false;
    }

    /** Tells a user whose calls are waiting, once it has outlasted an election. */
    void notice(long now) {
        boolean isNews = !noticed || (refusal != null && !toldRefusal);
        if (cause != null && isNews && now - since >= NOTICE_AFTER_NANOS) {
            noticed = true;
            toldRefusal = refusal != null;
            notices.accept(reason() + " Accepted calls will finish when it is back.");
        }
    }

    /** A later stripe can lose its majority while the control group still accepts calls. */
    void noShardLeader(long now) {
        noticeOfShards(
                "A shard has no leader, so a majority of some stripe's machines may be down. Accepted calls will finish when it is back.",
                now);
    }

    void mending(long now) {
        noticeOfShards(
                "The cluster is mending its shards after a loss. Accepted calls will finish when it is back.", now);
    }

    private void noticeOfShards(String text, long now) {
        if (now >= shardOutageUntil) {
            notices.accept(text);
        }
        shardOutageUntil = now + SAME_OUTAGE_NANOS;
    }

    void noWorker(long now) {
        if (now >= noWorkerUntil) {
            notices.accept("No worker is connected. Accepted calls will finish when one is.");
        }
        noWorkerUntil = now + SAME_OUTAGE_NANOS;
    }

    boolean beganBy(long time) {
        return cause != null && since <= time;
    }

    /** A leader can fall silent with no outage that anybody reports. */
    boolean isSilentSince(long time) {
        return heardAt <= time;
    }

    /** What to tell somebody who has waited too long. */
    String reason() {
        String latest = cause != null ? cause : SILENT;
        return refusal == null || latest.contains(Link.REFUSED) ? latest : latest + " This client was " + refusal;
    }
}
