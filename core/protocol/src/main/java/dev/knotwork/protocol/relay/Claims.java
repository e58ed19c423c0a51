package dev.knotwork.protocol.relay;

import static dev.knotwork.protocol.relay.Patience.sendDown;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.KeyMessage.Claim;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.KeyMessage.Fail;
import dev.knotwork.protocol.KeyMessage.Failed;
import dev.knotwork.protocol.KeyMessage.Granted;
import dev.knotwork.protocol.KeyMessage.Hold;
import dev.knotwork.protocol.KeyMessage.Release;
import dev.knotwork.protocol.KeyMessage.Saved;
import dev.knotwork.protocol.KeyMessage.Watch;
import dev.knotwork.protocol.KeyMessage.Won;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loss;
import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.protocol.NodeMessage.Heat;
import dev.knotwork.protocol.relay.Partings.Parting;
import dev.knotwork.values.Key;
import dev.knotwork.values.KeyTable;
import dev.knotwork.values.Prefetch;
import dev.knotwork.values.content.Signpost;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Who below waits for each unsaved key, and who computes it: the half of {@link KeyMessage} that a hub and a shard
 * share. They differ in where values come from, and in who may grant.
 *
 * <p>Each also has a short cut for the commonest messages, which keeps a key in {@link #lone}. This class sees such a
 * key only after {@link #get} has moved it into its own table, so nothing here depends on the short cut.
 */
public abstract class Claims<P extends Pending> {

    /** With this much waiting for its disk, a shard cuts off a hub that sends more, which must then repeat itself. */
    public static final long SHARD_FULL_BYTES = 96 << 20;

    /** For the large commits of all senders together. Small ones have as much again: half by key, and half in sections. */
    public static final long SHARED_BYTES = 40 << 20;

    /** What a shard counts for a commit beside its value, at most. */
    public static final int COMMIT_HEAD_BYTES = 25;

    private static final long TRIM_NANOS = 10_000_000_000L;

    protected final LoneClaims lone = new LoneClaims();

    private final KeyTable<P> table = new KeyTable<>();
    private final ArrayDeque<Reservation<P>> reservations = new ArrayDeque<>();
    private final Partings<P> partings = new Partings<>(lone, table);
    private final HotKeys hot = new HotKeys();
    private long requests;
    private long tickedAt;
    private long nextTrim;

    /** The keys that each late claimant was passed over for. */
    private final Map<Link, Set<P>> passedOver = new LinkedHashMap<>();

    private record Reservation<P>(long until, List<P> keys) {}

    protected abstract P create(Key key);

    /** The key's value, if it is known here to be saved. */
    protected abstract byte @Nullable [] lookUp(Key key);

    /** Sees that a Claim or a Watch is answered. The link is a waiter by now, and not the holder. */
    protected abstract void asked(P pending, Link from);

    /** Sends the first value offered for a key on its way to disk. */
    protected abstract void save(P pending, Commit commit, Link from);

    /** Acts on any other change of waiters or holder: grants the key if it should, and drops it if nobody wants it. */
    protected abstract void settle(P pending, long patience);

    /** Whether a waiter may have been cut off. */
    protected abstract boolean isLate(Link waiter);

    /** The key's holder left, and did not turn up here again. */
    protected void unreserved(P pending) {
        settle(pending, 0);
    }

    /** The key has just been moved here from {@link #lone}, where it had this state. */
    protected void expanded(P pending, Link waiter, int state) {}

    /** A key's one waiter has given it up before any commit, and it has left {@link #lone}, where it had this state. */
    protected abstract void releasedAlone(Release release, Link waiter, int state);

    /** The key's crash count has risen, with the loss of its holder. */
    protected void blamed(P pending) {}

    /** The key was dropped because its holder failed. */
    protected void failed(Fail fail, Link from) {}

    /** Reads what the messages of a batch will need of the tables, so that the cache misses overlap. */
    protected final void prefetch(MessageBatch batch) {
        long sum = 0;
        for (int i = 0; i < batch.size(); i++) {
            sum += lone.prefetch(batch.high(i), batch.low(i));
        }
        // The other kinds nearly always find their key among the lone claims.
        long mayBePending = batch.all(MessageBatch.CLAIM) | batch.all(MessageBatch.OTHER_KEY);
        for (long rest = mayBePending; rest != 0; rest &= rest - 1) {
            sum += table.prefetch(batch.low(Long.numberOfTrailingZeros(rest)));
        }
        Prefetch.keep(sum);
    }

    /** The same for keys that may be claimed, with the high and the low half of each in turn. */
    protected final void prefetchClaims(long[] keys, int length) {
        long sum = 0;
        for (int i = 0; i < length; i += 2) {
            sum += lone.prefetch(keys[i], keys[i + 1]) + table.prefetch(keys[i + 1]);
        }
        Prefetch.keep(sum);
    }

    /** Takes a claim of a key that is not known to be saved into {@link #lone}, unless anyone waits for the key already. */
    protected final boolean claimAlone(Link from, long high, long low, int state, int mark) {
        if (isPending(high, low) || isAway(from)) {
            return false;
        }
        requests++;
        lone.add(high, low, from, state, mark);
        return true;
    }

    protected final boolean isPending(long high, long low) {
        return lone.find(high, low) != LoneClaims.ABSENT || table.get(high, low) != null;
    }

    /** Counts a claim that a short cut has answered with the saved value. */
    protected final void answeredAtOnce(long high, long low) {
        requests++;
        hot.countIfHot(high, low);
    }

    /**
     * Takes a claim without looking the key up, and grants it to nobody until {@link #endReservation}. Returns null, and does
     * nothing, if the key is pending already.
     */
    protected final @Nullable P claimReserved(Link from, Key key) {
        if (get(key) != null) {
            return null;
        }
        requests++;
        P pending = create(key);
        pending.add(from, Stance.CLAIM);
        pending.requests = 1;
        pending.reserved = true;
        table.add(pending);
        return pending;
    }

    protected final void endReservation(P pending) {
        pending.reserved = false;
        unreserved(pending);
    }

    /** Takes a message from below. */
    public final void received(Link from, KeyMessage message) {
        switch (message) {
            case Claim claim -> ask(from, claim.key(), Stance.CLAIM);
            case Commit commit -> commit(from, commit);
            case Watch watch -> ask(from, watch.key(), Stance.WATCH);
            case Hold hold -> hold(from, hold.key());
            case Release release -> release(from, release);
            case Fail fail -> fail(from, fail);
            default -> {}
        }
    }

    /**
     * Forgets links that closed, in this turn or the next few.
     *
     * @param loss after a death, what they held is granted at once. Otherwise it is reserved for a moment.
     */
    public final void closed(Set<Link> links, Loss loss) {
        links.forEach(link -> partings.add(link, new Parting(loss, true)));
        links.forEach(passedOver::remove);
    }

    /**
     * Grants late holders' keys to others, unless they are heard again first. They are not told, and a value of theirs still counts
     * if it comes first.
     */
    public final void revoke(Set<Link> links, Loss loss) {
        links.forEach(link -> partings.add(link, new Parting(loss, false)));
    }

    /** Whether a waiter is to be granted nothing: it may have been cut off, or has gone. */
    protected final boolean isAway(Link waiter) {
        return partings.isClosed(waiter) || isLate(waiter);
    }

    private void searchOn(long now) {
        List<P> reserved = new ArrayList<>();
        partings.search(this::get, pending -> part(pending, reserved));
        if (!reserved.isEmpty()) {
            reservations.add(new Reservation<>(now + FailureTimes.RECLAIM_NANOS, reserved));
        }
    }

    private void part(P pending, List<P> reserved) {
        Link holder = pending.holder;
        Parting parting = partings.of(holder);
        boolean isChanged = pending.removeAll(partings::isClosed);
        if (holder != null && parting != null && !parting.isClosed() && pending.commit == null && isLate(holder)) {
            pending.holder = null;
            blame(pending, parting.loss());
            isChanged = true;
        } else if (parting != null && parting.isClosed() && pending.isVacant()) {
            blame(pending, parting.loss());
            pending.reserved = !parting.loss().isDeath();
            if (pending.reserved) {
                reserved.add(pending);
            }
        }
        if (isChanged) {
            settle(pending, 0);
        }
    }

    private void blame(P pending, Loss loss) {
        if (loss.isDeath()) {
            pending.crashes =
                    pending.crashes.plus(tickedAt - Loss.QUICK_NANOS < pending.grantedAt ? loss.ofNewcomer() : loss);
            blamed(pending);
        }
    }

    /** Settles the keys that waited for a late claimant, which may have been heard since. */
    public final void reconsider() {
        for (Link waiter : List.copyOf(passedOver.keySet())) {
            Set<P> keys = isLate(waiter) ? null : passedOver.remove(waiter);
            for (P pending : keys == null ? Set.<P>of() : keys) {
                if (get(pending.key()) == pending) {
                    settle(pending, 0);
                }
            }
        }
    }

    /** Goes on with the search for lost links' keys, and ends the reservations that are due. Returns when to call it again. */
    public long tick(long now) {
        tickedAt = now;
        if (!partings.isEmpty()) {
            searchOn(now);
        }
        hot.tick(now);
        if (now >= nextTrim) {
            nextTrim = now + TRIM_NANOS;
            lone.trim();
        }
        while (!reservations.isEmpty() && reservations.getFirst().until() <= now) {
            for (P pending : reservations.removeFirst().keys()) {
                if (pending.reserved && get(pending.key()) == pending) {
                    endReservation(pending);
                }
            }
        }
        if (!partings.isEmpty()) {
            return now + 1;
        }
        return reservations.isEmpty() ? Long.MAX_VALUE : reservations.getFirst().until();
    }

    /** How many keys are pending. */
    public final int size() {
        return table.size() + lone.size();
    }

    /** How many claims and watches have come. */
    public final long requests() {
        return requests;
    }

    public final List<Heat> hotKeys() {
        return hot.list();
    }

    protected final @Nullable P get(Key key) {
        int slot = lone.find(key.high(), key.low());
        return slot == LoneClaims.ABSENT ? table.get(key) : expand(key, slot);
    }

    /** Makes a lone claim into what the same messages would have made of it here. */
    private P expand(Key key, int slot) {
        Link waiter = lone.waiter(slot);
        int state = lone.state(slot);
        P pending = create(key);
        pending.add(waiter, state >= LoneClaims.COMMITTED ? Stance.COMMIT : Stance.CLAIM);
        pending.requests = 1;
        pending.hurried = lone.isHurried(slot);
        pending.holder = state == LoneClaims.ASKED ? null : waiter;
        if (state >= LoneClaims.COMMITTED) {
            pending.commit = new Commit(key, lone.value(slot));
            pending.committer = waiter;
        }
        lone.remove(slot);
        table.add(pending);
        expanded(pending, waiter, state);
        return pending;
    }

    protected final Collection<P> all() {
        lone.keysWhere(_ -> true).forEach(this::get);
        return table.values();
    }

    /** The values that are on their way to disk. The lone claims stay as they are. */
    protected final Stream<byte[]> unsavedValues() {
        return Stream.concat(
                lone.committedKeys().stream().map(key -> lone.value(lone.find(key.high(), key.low()))),
                table.values().stream()
                        .flatMap(pending -> Stream.ofNullable(pending.commit))
                        .map(Commit::value));
    }

    /** Those with some keys. The other lone claims stay as they are. */
    protected final Collection<P> all(Predicate<Key> wanted) {
        lone.keysWhere(wanted).forEach(this::get);
        return table.values().stream()
                .filter(pending -> wanted.test(pending.key()))
                .toList();
    }

    protected final void drop(P pending) {
        table.remove(pending);
    }

    /** The earliest claimant that is not late. One that is counts as a watcher until it is heard again. */
    protected final @Nullable Link claimant(P pending) {
        for (int i = 0; i < pending.waiters(); i++) {
            if (pending.stance(i) == Stance.CLAIM) {
                Link waiter = pending.waiter(i);
                if (!isAway(waiter)) {
                    return waiter;
                }
                if (!partings.isClosed(waiter)) {
                    passedOver
                            .computeIfAbsent(waiter, _ -> new LinkedHashSet<>())
                            .add(pending);
                }
            }
        }
        return null;
    }

    /** Makes the earliest claimant the holder, if there is one. */
    protected final boolean grant(P pending) {
        Link claimant = claimant(pending);
        if (claimant != null) {
            pending.holder = claimant;
            pending.grantedAt = pending.crashes == CrashCount.NONE ? Long.MIN_VALUE : tickedAt;
            sendDown(claimant, new Granted(pending.key(), pending.crashes));
        }
        return claimant != null;
    }

    /** Gives the saved value to every waiter, and drops the key. Returns what was pending, if anything. */
    protected final @Nullable P deliver(Saved saved) {
        P pending = get(saved.key());
        if (pending != null) {
            drop(pending);
            for (int i = 0; i < pending.waiters(); i++) {
                Link waiter = pending.waiter(i);
                sendDown(
                        waiter,
                        pending.hasComputed(waiter, saved.value()) ? Won.of(saved.key(), saved.value()) : saved);
            }
        }
        return pending;
    }

    /** Tells every waiter of a failure and drops the key, unless a value is being saved. Returns whether it did. */
    protected final boolean deliver(P pending, Failed failed) {
        if (pending.commit == null) {
            drop(pending);
            tellAll(pending, failed);
        }
        return pending.commit == null;
    }

    private void ask(Link from, Key key, Stance stance) {
        requests++;
        P pending = join(from, key, stance);
        if (pending == null) {
            hot.countIfHot(key.high(), key.low());
            return;
        }
        if (++pending.requests > 1) {
            // A call that passes from thief to thief gathers requests too, but has one claimant at a time.
            hot.count(key, pending.claimants() > 1 ? pending.requests : 0);
        }
        if (pending.holder == from && stance == Stance.CLAIM && pending.commit == null) {
            sendDown(from, new Granted(key, pending.crashes));
        } else {
            asked(pending, from);
        }
    }

    private void hold(Link from, Key key) {
        P pending = join(from, key, Stance.HOLD);
        if (pending != null && pending.holder == null) {
            pending.holder = from;
            pending.reserved = false;
            settle(pending, Patience.upFrom(from));
        }
    }

    private void commit(Link from, Commit commit) {
        if (Signpost.is(commit.key(), commit.value()) && get(commit.key()) == null) {
            table.add(create(commit.key())); // It is saved again each time, so it must not be looked up.
        }
        P pending = join(from, commit.key(), Stance.COMMIT);
        if (pending != null && pending.commit == null) {
            pending.commit = commit;
            pending.committer = from;
            save(pending, commit, from);
        }
    }

    /** A run that is cancelled gives up all its keys at once, so this makes no object of a lone claim. */
    private void release(Link from, Release release) {
        Key key = release.key();
        int slot = lone.find(key.high(), key.low());
        if (slot != LoneClaims.ABSENT && lone.waiter(slot) != from) {
            return;
        }
        if (slot != LoneClaims.ABSENT && lone.state(slot) < LoneClaims.COMMITTED) {
            int state = lone.state(slot);
            lone.remove(slot);
            releasedAlone(release, from, state);
            return;
        }
        P pending = get(key);
        if (pending != null) {
            if (pending.holder == from) {
                pending.crashes = pending.crashes.max(release.crashes());
            }
            pending.remove(from);
            settle(pending, Patience.upFrom(from));
        }
    }

    private void fail(Link from, Fail fail) {
        P pending = get(fail.key());
        if (pending == null) {
            return;
        }
        boolean held = pending.holder == from;
        pending.remove(from);
        if (held && deliver(pending, new Failed(fail.key(), fail.failure()))) {
            failed(fail, from);
        } else {
            settle(pending, Patience.upFrom(from));
        }
    }

    /** Makes the link a waiter, or else answers it with the saved value and returns null. */
    private @Nullable P join(Link from, Key key, Stance stance) {
        P pending = get(key);
        if (pending == null) {
            byte[] value = lookUp(key);
            if (value != null) {
                sendDown(from, new Saved(key, value));
                return null;
            }
            pending = create(key);
            table.add(pending);
        }
        pending.add(from, stance);
        return pending;
    }

    private static void tellAll(Pending pending, KeyMessage message) {
        for (int i = 0; i < pending.waiters(); i++) {
            sendDown(pending.waiter(i), message);
        }
    }
}
