package dev.knotwork.protocol.relay;

import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.RecentLoss;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Notices which children of a node have stopped being heard, long before their links close. Without it, a lost child's
 * work could pass to another that is already cut off, and wait out a second silence there.
 *
 * <p>Neither step here is a death, and the child is used again as soon as it is heard. Unless another was lost lately, it also
 * keeps its claims, so no function runs twice for a mere pause, though a client's lambda may.
 */
public final class PeerLiveness {

    private final Set<Link> children = new LinkedHashSet<>();
    private final Set<Link> late = new HashSet<>();
    private final Set<Link> quiet = new HashSet<>();
    private final Runnable onChange;
    private final Consumer<Link> onQuiet;
    private long nextCheck;
    private final RecentLoss loss = new RecentLoss();
    private boolean remind;

    /**
     * @param onChange runs when a child has become late, or has been heard again
     * @param onQuiet is told of a child once in each silence, and again if another node is lost meanwhile
     */
    public PeerLiveness(Runnable onChange, Consumer<Link> onQuiet) {
        this.onChange = onChange;
        this.onQuiet = onQuiet;
    }

    public void opened(Link child) {
        children.add(child);
    }

    public void closed(Link child) {
        children.remove(child);
        late.remove(child);
        quiet.remove(child);
    }

    /** Some node has been lost to silence, anywhere in the cluster. */
    public void noteLoss() {
        remind |= !hasRecentLoss();
        loss.note(nextCheck);
    }

    /** See {@link RecentLoss}. */
    public boolean hasRecentLoss() {
        return loss.isRecent(nextCheck);
    }

    /** As of the last check, so that the answer never changes without {@code onChange}. */
    public boolean isLate(Link child) {
        return !late.isEmpty() && late.contains(child);
    }

    /** Something has come from a child. One that wakes from a pause sends much at once, which must not be taken for a late one's. */
    public void heard(Link child) {
        if (isLate(child) && child.quietNanos() < FailureTimes.LATE_NANOS) {
            check();
        }
    }

    /** Returns when to call it again. */
    public long tick(long now) {
        if (now >= nextCheck) {
            nextCheck = now + FailureTimes.CHECK_NANOS;
            check();
        }
        return nextCheck;
    }

    private void check() {
        boolean changed = false;
        for (Link child : children) {
            changed |= child.quietNanos() >= FailureTimes.LATE_NANOS ? late.add(child) : late.remove(child);
        }
        if (changed) {
            quiet.retainAll(late);
            onChange.run();
        }
        for (Link child : children) {
            if (FailureTimes.isQuiet(child) && (quiet.add(child) || remind)) {
                onQuiet.accept(child);
            }
        }
        remind = false;
    }
}
