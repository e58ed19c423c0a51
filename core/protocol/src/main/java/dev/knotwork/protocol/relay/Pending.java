package dev.knotwork.protocol.relay;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.Link;
import dev.knotwork.values.Key;
import dev.knotwork.values.KeyTable;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A key that is not saved yet, and its waiters in order of arrival. Most keys never need one: see {@link LoneClaims}. */
public class Pending extends KeyTable.Entry {
    private static final Link[] NO_LINKS = {};
    private static final Stance[] NO_STANCES = {};

    /** The waiter that is computing it. */
    public @Nullable Link holder;

    /** The first value offered, on its way to disk. Nothing is granted after it. */
    public @Nullable Commit commit;

    /** Who sent {@link #commit}, if it has said nothing of the key since, and so still has that value. */
    @Nullable
    Link committer;

    /** It rises when a holder dies, since this call may be why. */
    public CrashCount crashes = CrashCount.NONE;

    /** When it was last granted with a count. */
    long grantedAt = Long.MIN_VALUE;

    /** Nobody is granted it yet: its holder has a moment to turn up on another link, or it is being looked up. */
    boolean reserved;

    /** A small run has asked for it in a hurry, so what follows from that is hurried too, whatever sets it off. */
    public boolean hurried;

    int requests;

    private int size;
    private @Nullable Link first;
    private Stance firstStance = Stance.NONE;
    private Link[] others = NO_LINKS;
    private Stance[] otherStances = NO_STANCES;

    public Pending(Key key) {
        super(key);
    }

    public final int waiters() {
        return size;
    }

    /** Whether it is free to be granted: nobody is computing it, has computed it, or is expected back. */
    public final boolean isVacant() {
        return holder == null && commit == null && !reserved;
    }

    /** Whether a waiter has this very value, so that it need not be sent back. Content has no holder, and is always sent. */
    final boolean hasComputed(Link waiter, byte[] value) {
        return waiter == committer && waiter == holder && commit != null && Arrays.equals(commit.value(), value);
    }

    /** The earliest waiter with this stance. */
    private @Nullable Link find(Stance stance) {
        for (int i = 0; i < size; i++) {
            if (stance(i) == stance) {
                return waiter(i);
            }
        }
        return null;
    }

    /** How many waiters are more than watchers. */
    final int claimants() {
        int claimants = 0;
        for (int i = 0; i < size; i++) {
            claimants += stance(i).isAbove(Stance.WATCH) ? 1 : 0;
        }
        return claimants;
    }

    final Link waiter(int i) {
        return i == 0 ? Objects.requireNonNull(first) : others[i - 1];
    }

    final Stance stance(int i) {
        return i == 0 ? firstStance : otherStances[i - 1];
    }

    final void add(Link link, Stance stance) {
        if (link == committer) {
            committer = null;
        }
        int i = indexOf(link);
        if (i < 0) {
            if (size > others.length) {
                others = Arrays.copyOf(others, 2 * size);
                otherStances = Arrays.copyOf(otherStances, 2 * size);
            }
            set(size++, link, stance);
        } else if (stance.isAbove(stance(i))) {
            set(i, link, stance);
        }
    }

    /** Returns whether it was a waiter. If it was the holder, one who is computing the key anyway takes its place. */
    final boolean remove(Link link) {
        int at = indexOf(link);
        if (at < 0) {
            return false;
        }
        size--;
        if (link == committer) {
            committer = null;
        }
        for (int i = at; i < size; i++) {
            set(i, others[i], otherStances[i]);
        }
        if (holder == link) {
            holder = find(Stance.HOLD);
        }
        return true;
    }

    /** Returns whether any was a waiter. */
    final boolean removeAll(Predicate<Link> chosen) {
        int before = size;
        for (int i = size - 1; i >= 0; i--) {
            if (chosen.test(waiter(i))) {
                remove(waiter(i));
            }
        }
        return size < before;
    }

    private int indexOf(Link link) {
        for (int i = 0; i < size; i++) {
            if (waiter(i) == link) {
                return i;
            }
        }
        return -1;
    }

    private void set(int i, Link link, Stance stance) {
        if (i == 0) {
            first = link;
            firstStance = stance;
        } else {
            others[i - 1] = link;
            otherStances[i - 1] = stance;
        }
    }
}
