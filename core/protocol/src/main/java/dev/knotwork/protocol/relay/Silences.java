package dev.knotwork.protocol.relay;

import dev.knotwork.protocol.Link;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Notices which children of a node have stopped being heard, long before their links close. Without it, a lost child's
 * work could pass to another that is already cut off, and wait out a second silence there.
 *
 * <p>Neither step here is a death, and the child is used again as soon as it is heard. Unless the node is wary, it also
 * keeps its claims, so no function runs twice for a mere pause, though a client's lambda may.
 */
public final class Silences {
    /** A heartbeat is overdue, so the child is given nothing new. */
    public static final long LATE_NANOS = 800_000_000;

    /** Two more are overdue, so its top-level calls are dealt to others as well. */
    public static final long QUIET_NANOS = 1_500_000_000;

    /** How long after a silent loss another silence is taken for the same fault. */
    public static final long WARY_NANOS = 10_000_000_000L;

    private static final long CHECK_NANOS = 100_000_000;

    private final Set<Link> children = new LinkedHashSet<>();
    private final Set<Link> late = new HashSet<>();
    private final Set<Link> quiet = new HashSet<>();
    private final Runnable onChange;
    private final Consumer<Link> onQuiet;
    private long nextCheck;
    private long waryUntil;
    private boolean remind;

    /**
     * @param onChange runs when a child has become late, or has been heard again
     * @param onQuiet is told of a child once in each silence, and again if this node becomes wary meanwhile
     */
    public Silences(Runnable onChange, Consumer<Link> onQuiet) {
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
    public void beWary() {
        remind |= !isWary();
        waryUntil = nextCheck + WARY_NANOS;
    }

    /** Whether a loss is so recent that another silence is more likely the same fault, spreading, than a pause. */
    public boolean isWary() {
        return nextCheck < waryUntil;
    }

    /** As of the last check, so that the answer never changes without {@code onChange}. */
    public boolean isLate(Link child) {
        return !late.isEmpty() && late.contains(child);
    }

    /** Whether any link is quiet, or was when it closed. */
    public static boolean isQuiet(Link link) {
        return link.quietNanos() >= QUIET_NANOS;
    }

    /** Returns when to call it again. */
    public long tick(long now) {
        if (now >= nextCheck) {
            nextCheck = now + CHECK_NANOS;
            check();
        }
        return nextCheck;
    }

    private void check() {
        boolean changed = false;
        for (Link child : children) {
            changed |= child.quietNanos() >= LATE_NANOS ? late.add(child) : late.remove(child);
        }
        if (changed) {
            quiet.retainAll(late);
            onChange.run();
        }
        for (Link child : children) {
            if (isQuiet(child) && (quiet.add(child) || remind)) {
                onQuiet.accept(child);
            }
        }
        remind = false;
    }
}
