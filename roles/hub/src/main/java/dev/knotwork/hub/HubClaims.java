package dev.knotwork.hub;

import static dev.knotwork.protocol.relay.Patience.sendDown;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.FrameDraft;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.KeyMessage.Claim;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.KeyMessage.Fail;
import dev.knotwork.protocol.KeyMessage.Failed;
import dev.knotwork.protocol.KeyMessage.Granted;
import dev.knotwork.protocol.KeyMessage.Hold;
import dev.knotwork.protocol.KeyMessage.Release;
import dev.knotwork.protocol.KeyMessage.Saved;
import dev.knotwork.protocol.KeyMessage.Wait;
import dev.knotwork.protocol.KeyMessage.Watch;
import dev.knotwork.protocol.KeyMessage.Won;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.protocol.relay.Claims;
import dev.knotwork.protocol.relay.LoneClaims;
import dev.knotwork.protocol.relay.Patience;
import dev.knotwork.protocol.relay.Pending;
import dev.knotwork.protocol.relay.Stance;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Content;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Merges the requests of a hub's workers and clients, so that a key's shard sees the hub as one waiter. */
final class HubClaims extends Claims<HubClaims.Merged> {

    private final Shards shards;
    private final Predicate<Link> isLate;
    private final ValueCache cache;
    private final ShardGates gates = new ShardGates(
            merged -> sendUp(Objects.requireNonNull(merged.commit), merged.patience(0)), this::sendGated);
    private final ReuseBySize reuse = new ReuseBySize();
    private long forwarded;
    private long unsavedBytes;

    static final class Merged extends Pending {
        /** The stance that the shard knows this hub to have. */
        Stance told = Stance.NONE;

        /** The shard made this hub the holder, so it may pass the key among its own workers. */
        boolean granted;

        /** The waiter whose request went up, and who has had no answer yet. */
        @Nullable
        Link asker;

        /** The size of the commit's value, which is two cache misses away. */
        int valueBytes;

        Merged(Key key) {
            super(key);
        }

        /** With which to tell its shard of it. */
        long patience(long usual) {
            return hurried ? Patience.AT_ONCE : usual;
        }
    }

    HubClaims(Shards shards, Predicate<Link> isLate, long cacheBytes) {
        this.shards = shards;
        this.isLate = isLate;
        this.cache = new ValueCache(cacheBytes);
    }

    /** Learns how many hubs send values to the shards. */
    void shareAmong(int hubs) {
        gates.shareAmong(hubs);
    }

    /** How many claims and watches have gone up. */
    long forwarded() {
        return forwarded;
    }

    /** The size of the values that wait here to be saved. */
    long unsavedBytes() {
        return unsavedBytes;
    }

    /** Readies the tables and the cache for a batch. */
    void expect(MessageBatch batch) {
        prefetch(batch);
        cache.expect(batch);
    }

    /** The short cut for a worker's claim or commit of a key that it alone wants. Returns whether it took the message. */
    boolean passUp(Link worker, MessageBatch batch, int i) {
        byte kind = batch.kind(i);
        if ((kind != MessageBatch.CLAIM && kind != MessageBatch.COMMIT) || shards.count() == 0) {
            return false;
        }

        int shard = shardOf(batch.key(i));
        Link leader = shards.get(shard).leader();
        if (leader == null) {
            return false;
        }
        boolean taken = kind == MessageBatch.CLAIM
                ? claimAlone(worker, leader, batch, i)
                : commitAlone(worker, leader, shard, batch, i);
        if (taken && FrameDraft.isHurried(worker.patience())) {
            lone.hurry(batch.high(i), batch.low(i));
        }
        return taken;
    }

    /** The short cut for a worker's claim of a small value that is cached. Returns whether it took the message. */
    boolean answerFromCache(Link worker, MessageBatch batch, int i) {
        if (batch.kind(i) != MessageBatch.CLAIM) {
            return false;
        }
        long high = batch.high(i);
        long low = batch.low(i);
        long position = cache.small.find(high, low);
        if (position == SmallValues.ABSENT || isPending(high, low)) {
            return false;
        }
        answeredAtOnce(high, low);
        reuse.requested(cache.small.valueLength(position));
        cache.small.send(position, worker, Patience.downTo(worker));
        return true;
    }

    private boolean claimAlone(Link worker, Link leader, MessageBatch batch, int i) {
        boolean alone = !cache.hasLarge(batch.high(i), batch.low(i))
                && claimAlone(worker, batch.high(i), batch.low(i), LoneClaims.ASKED, 0);
        if (alone) {
            forwarded++;
            batch.forward(i, leader, Patience.upFrom(worker));
        }
        return alone;
    }

    private boolean commitAlone(Link worker, Link leader, int shard, MessageBatch batch, int i) {
        int slot = lone.findToCommit(worker, batch.high(i), batch.low(i), batch.valueLength(i));
        if (slot == LoneClaims.ABSENT) {
            return false;
        }
        lone.commit(slot, shard, batch.bytes(), batch.valueStart(i), batch.valueLength(i), batch.valueChecksum(i));
        unsavedBytes += batch.valueLength(i);
        if (gates.admitAtOnce(shard, batch.valueLength(i), FrameDraft.isHurried(worker.patience()))) {
            batch.forward(i, leader, Patience.upFrom(worker));
        } else {
            lone.setGated(slot, true);
            gates.holdLone(shard, batch.high(i), batch.low(i));
        }
        return true;
    }

    private int sendGated(long high, long low) {
        int slot = lone.find(high, low, LoneClaims.GATED);
        if (slot == LoneClaims.ABSENT) {
            return ShardGates.GONE;
        }
        byte[] value = lone.value(slot);
        lone.setGated(slot, false);
        sendUp(new Commit(new Key(high, low), value), Patience.upFrom(lone.waiter(slot)));
        return value.length;
    }

    /** The short cut for a leader's answers to those. Returns whether it took the message. */
    boolean passDown(MessageBatch batch, int i) {
        Link worker = switch (batch.kind(i)) {
            case MessageBatch.GRANTED -> grantAlone(batch, i);
            case MessageBatch.WON -> endAlone(batch, i);
            case MessageBatch.SAVED -> answerAlone(batch, i);
            default -> null;
        };
        if (worker != null) {
            batch.forward(i, worker, Patience.downTo(worker));
        }
        return worker != null;
    }

    private @Nullable Link grantAlone(MessageBatch batch, int i) {
        int slot = lone.find(batch.high(i), batch.low(i), LoneClaims.ASKED);
        if (slot == LoneClaims.ABSENT || isAway(lone.waiter(slot))) {
            return null;
        }
        lone.grant(slot);
        return lone.waiter(slot);
    }

    private @Nullable Link answerAlone(MessageBatch batch, int i) {
        int slot = lone.find(batch.high(i), batch.low(i), LoneClaims.ASKED);
        if (slot == LoneClaims.ABSENT) {
            return null;
        }
        Link worker = lone.waiter(slot);
        lone.remove(slot);
        reuse.requested(batch.valueLength(i));
        cache.put(batch, i);
        return worker;
    }

    private @Nullable Link endAlone(MessageBatch batch, int i) {
        int slot = lone.find(batch.high(i), batch.low(i), LoneClaims.COMMITTED);
        if (slot == LoneClaims.ABSENT || lone.mark(slot) != batch.checksum(i)) {
            return null;
        }
        Link worker = lone.waiter(slot);
        int valueBytes = lone.valueLength(slot);
        if (reuse.admits(valueBytes)) {
            cache.put(new Saved(batch.key(i), lone.value(slot)));
        }
        lone.remove(slot);
        unsavedBytes -= valueBytes;
        gates.endSent(shardOf(batch.key(i)), valueBytes);
        return worker;
    }

    /** Takes a message from a shard's leader. */
    void fromShard(KeyMessage message) {
        if (message instanceof Saved saved) {
            saved(saved);
            return;
        }
        Merged merged = get(message.key());
        switch (message) {
            case Granted granted when merged == null -> sendUp(new Release(granted.key(), granted.crashes()), 0);
            case Granted granted
            when merged != null -> {
                merged.granted = true;
                merged.crashes = merged.crashes.max(granted.crashes());
                settle(merged, 0);
                answerAsker(merged);
            }
            case Won won
            when merged != null && merged.commit != null && won.confirms(merged.commit.value()) ->
                saved(new Saved(won.key(), merged.commit.value()));
            case Wait unused when merged != null -> answerAsker(merged);
            case Failed failed
            when merged != null -> {
                if (deliver(merged, failed)) {
                    sendUp(new Release(failed.key(), CrashCount.NONE), 0);
                }
            }
            default -> {}
        }
    }

    /** Tells some shards' new leaders all that the old ones knew. */
    void repeat(BitSet changed) {
        Predicate<Key> isTheirs = key -> changed.get(shardOf(key));
        Collection<Merged> pending = all(isTheirs);
        changed.stream().forEach(gates::clear);
        for (Merged merged : pending) {
            merged.told = Stance.NONE;
            merged.granted = false;
            if (merged.commit != null) {
                sendUp(
                        gates.admit(shardOf(merged.key()), merged) ? merged.commit : new Hold(merged.key()),
                        merged.patience(0));
            } else {
                settle(merged, 0);
            }
            if (merged.told != Stance.CLAIM && merged.told != Stance.WATCH) {
                // The new leader has been asked nothing, so no answer is coming from there.
                answerAsker(merged);
            }
        }
    }

    void dropCached(BitSet ofShards) {
        cache.removeRanges(key -> ofShards.get(shardOf(key)));
    }

    void clearCache() {
        cache.clear();
    }

    /** The content that is named by the values that wait here to be saved. */
    List<Key> namesInUnsaved() {
        return unsavedValues()
                .flatMap(value -> Content.keptFor(value).stream())
                .distinct()
                .toList();
    }

    /** Drops every value, saved or not. The links of all waiters must have been closed. */
    void clear() {
        cache.clear();
        List.copyOf(all()).forEach(this::drop);
        gates.clear();
        unsavedBytes = 0;
    }

    @Override
    protected Merged create(Key key) {
        return new Merged(key);
    }

    @Override
    protected void expanded(Merged merged, Link waiter, int state) {
        merged.told = Stance.CLAIM;
        merged.granted = merged.holder != null;
        merged.asker = merged.granted ? null : waiter;
        merged.valueBytes = merged.commit == null ? 0 : merged.commit.value().length;
        if (state == LoneClaims.GATED) {
            gates.hold(shardOf(merged.key()), merged);
        }
    }

    @Override
    protected void releasedAlone(Release release, Link waiter, int state) {
        sendUp(
                state == LoneClaims.HELD ? release : new Release(release.key(), CrashCount.NONE),
                Patience.upFrom(waiter));
    }

    @Override
    protected byte @Nullable [] lookUp(Key key) {
        byte[] value = cache.get(key);
        if (value != null) {
            reuse.requested(value.length);
        }
        return value;
    }

    @Override
    protected boolean isLate(Link waiter) {
        return isLate.test(waiter);
    }

    @Override
    protected void asked(Merged merged, Link from) {
        merged.hurried |= FrameDraft.isHurried(from.patience());
        Stance before = merged.told;
        settle(merged, Patience.upFrom(from));
        if (merged.told.isAbove(before)) {
            answerAsker(merged);
            merged.asker = from;
        } else if (merged.holder != from) {
            sendDown(from, new Wait(merged.key()));
        }
    }

    @Override
    protected void save(Merged merged, Commit commit, Link from) {
        merged.valueBytes = commit.value().length;
        unsavedBytes += merged.valueBytes;
        merged.hurried |= FrameDraft.isHurried(from.patience());
        if (gates.admit(shardOf(commit.key()), merged)) {
            sendUp(commit, Patience.upFrom(from));
        }
    }

    @Override
    protected void failed(Fail fail, Link from) {
        sendUp(fail, Patience.upFrom(from));
    }

    /** Brings what the shard knows into line with the waiters here. */
    @Override
    protected void settle(Merged merged, long usualPatience) {
        if (merged.commit != null) {
            return;
        }
        long patience = merged.patience(usualPatience);
        if (!merged.isVacant()) {
            if (!merged.granted && merged.told != Stance.HOLD) {
                merged.told = Stance.HOLD;
                sendUp(new Hold(merged.key()), patience);
            }
        } else if (!merged.granted || !grant(merged)) {
            request(merged, patience);
        }
    }

    /** A worker that moved may hold its keys through another hub by now, so only the shard can grant them again. */
    @Override
    protected void unreserved(Merged merged) {
        merged.granted = false;
        merged.told = Stance.HOLD;
        settle(merged, 0);
    }

    private void request(Merged merged, long patience) {
        Stance wanted = merged.waiters() == 0 ? Stance.NONE : claimant(merged) == null ? Stance.WATCH : Stance.CLAIM;
        if (merged.granted || merged.told.isAbove(wanted)) {
            sendUp(new Release(merged.key(), merged.crashes), patience);
            merged.told = Stance.NONE;
            merged.granted = false;
        }
        if (wanted == Stance.NONE) {
            drop(merged);
        } else if (wanted != merged.told) {
            merged.told = wanted;
            forwarded++;
            sendUp(wanted == Stance.CLAIM ? new Claim(merged.key()) : new Watch(merged.key()), patience);
        }
    }

    private void saved(Saved saved) {
        Merged merged = deliver(saved);
        if (merged == null) {
            return;
        }
        if (merged.commit != null) {
            unsavedBytes -= merged.valueBytes;
            gates.end(shardOf(saved.key()), merged);
        } else {
            reuse.requested(saved.value().length);
        }
        // Most results are wanted by their computer alone. A chunk has no holder.
        if (merged.waiters() > 1 || (merged.holder == null && cache.mayBeWantedAgain(saved, merged.commit == null))) {
            cache.put(saved);
        }
    }

    private static void answerAsker(Merged merged) {
        if (merged.asker != null && merged.asker != merged.holder) {
            sendDown(merged.asker, new Wait(merged.key()));
        }
        merged.asker = null;
    }

    private int shardOf(Key key) {
        return key.shard(shards.count());
    }

    private void sendUp(KeyMessage message, long patience) {
        if (shards.count() > 0) {
            shards.get(shardOf(message.key())).send(message, patience);
        }
    }
}
