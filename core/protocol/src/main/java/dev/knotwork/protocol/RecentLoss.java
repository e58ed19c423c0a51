package dev.knotwork.protocol;

/**
 * Whether some node of the cluster was lately lost to silence. Another silence is then more likely the same fault,
 * spreading, than a pause, and is acted on sooner. A hub that sees such a loss sends an alarm, which reaches every
 * leader, hub and worker, and each keeps the news here.
 */
public final class RecentLoss {
    private long until;

    public void note(long now) {
        until = now + FailureTimes.RECENT_LOSS_NANOS;
    }

    public boolean isRecent(long now) {
        return now < until;
    }
}
