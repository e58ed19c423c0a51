package dev.knotwork.coordinator.shard;

import static dev.knotwork.protocol.relay.Patience.sendDown;

import dev.knotwork.coordinator.member.Appends;
import dev.knotwork.coordinator.member.ReclaimGracePeriod;
import dev.knotwork.protocol.Chunks;
import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.FrameDraft;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.KeyMessage.Release;
import dev.knotwork.protocol.KeyMessage.Saved;
import dev.knotwork.protocol.KeyMessage.Wait;
import dev.knotwork.protocol.KeyMessage.Watch;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Loss;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.protocol.NodeMessage.Alarm;
import dev.knotwork.protocol.NodeMessage.Repeated;
import dev.knotwork.protocol.SectionMessage;
import dev.knotwork.protocol.Wire;
import dev.knotwork.protocol.WireWriter;
import dev.knotwork.protocol.relay.Claims;
import dev.knotwork.protocol.relay.LoneClaims;
import dev.knotwork.protocol.relay.Patience;
import dev.knotwork.protocol.relay.PeerLiveness;
import dev.knotwork.protocol.relay.Pending;
import dev.knotwork.replication.Group;
import dev.knotwork.store.Sighting;
import dev.knotwork.store.forget.Marks;
import dev.knotwork.values.Key;
import dev.knotwork.values.Prefetch;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A shard for one term of leading. */
final class ShardLeader extends Claims<Pending> implements Endpoint {
    /** With this much waiting for the disk, no more is granted, which slows the workers to the disk's speed. */
    private static final long SLOW_BYTES = 16 << 20;

    /**
     * While nothing is granted, so many keys are answered with Wait, which lets a small run get on with other work. A flood
     * of them would only make the workers ask for more, and turn each claim into objects at every hop.
     */
    private static final int MOST_TOLD_TO_WAIT = 256;

    private final Loop loop;
    private final Results results;
    private final Linger linger;
    private final Committer committer;
    private final ColdReads coldReads;
    private final ReclaimGracePeriod hearing;
    private final PeerLiveness peers = new PeerLiveness(this::reconsider, this::quiet);

    /** Keys that have claimants, and wait for the hearing to end or for the disk to catch up. */
    private final Set<Pending> ungranted = new LinkedHashSet<>();

    /**
     * The lone claims beyond those, which get no answer until grants go on. Each keeps its place in its worker's window
     * meanwhile, so the work behind it waits there, unopened. Some may have left {@link #lone} since.
     */
    private final UnansweredClaims unanswered = new UnansweredClaims();

    private final SectionDesk sections;
    private final CrashCounts counts = new CrashCounts();

    /** The one message that a short cut is sending. */
    private final WireWriter answer = new WireWriter(0);

    private boolean orphans;

    ShardLeader(
            Loop loop,
            Group group,
            Results results,
            InstantSource calendar,
            ReclaimGracePeriod hearing,
            DiskRation ration,
            int number,
            int shards) {
        this.loop = loop;
        this.results = results;
        this.linger = new Linger(loop.now());
        this.committer = new Committer(new Appends(loop, group), linger, calendar, results, ration, this::applied);
        this.coldReads = new ColdReads(loop, results, this::read);
        this.hearing = hearing;
        this.sections = new SectionDesk(this, linger, number, shards);
    }

    long results() {
        return results.count();
    }

    /** Whether values of a hub that has gone may still wait to be saved. */
    boolean mayHoldOrphans() {
        return orphans;
    }

    long unsavedNanos() {
        return committer.unsavedNanos(loop.now());
    }

    Marks marks() {
        return results.marks();
    }

    @Override
    public void opened(Link link) {
        hearing.greeted(link);
        peers.opened(link);
    }

    /** Readies the tables for a batch. Returns where the keys that it claims may be saved, with a bit for each message. */
    Sighting expect(MessageBatch batch) {
        prefetch(batch);
        List<Key> claimed = new ArrayList<>();
        long claims = batch.all(MessageBatch.CLAIM);
        for (long rest = claims; rest != 0; rest &= rest - 1) {
            claimed.add(batch.key(Long.numberOfTrailingZeros(rest)));
        }
        Sighting seen = claims == 0 ? new Sighting(0, 0) : results.screen(claimed);
        return new Sighting(Long.expand(seen.recent(), claims), Long.expand(seen.older(), claims));
    }

    /** The same for claims from sections, with the high and the low half of each key in turn. */
    Sighting expectClaims(long[] keys, int length) {
        prefetchClaims(keys, length);
        Key[] claimed = new Key[length / 2];
        Arrays.setAll(claimed, i -> new Key(keys[2 * i], keys[2 * i + 1]));
        return results.screen(Arrays.asList(claimed));
    }

    /** Takes the sections that have come, which wait so that thin ones can be handled together. */
    void endBatch() {
        sections.drain();
    }

    /**
     * The short cut for a claim or a commit of a key that one hub alone wants. Returns whether it took the message.
     *
     * @param seen what {@link #expect} said of the batch. That still holds, since a key stays pending until a tick after it is saved.
     */
    boolean takeAlone(Link hub, MessageBatch batch, int i, Sighting seen) {
        long high = batch.high(i);
        long low = batch.low(i);
        return switch (batch.kind(i)) {
            case MessageBatch.CLAIM -> takeClaim(hub, high, low, 0, seen, i);
            case MessageBatch.COMMIT -> takeCommit(hub, high, low, batch.valueChecksum(i), batch.value(i));
            default -> false;
        };
    }

    /** Returns whether the short cut took it. See {@link LoneClaims#mark}. */
    boolean takeClaim(Link from, long high, long low, int mark, Sighting seen, int bit) {
        if ((seen.recent() >>> bit & 1) != 0) {
            return false;
        }
        return (seen.older() >>> bit & 1) == 0
                ? grantAlone(from, high, low, mark)
                : readLater(from, new Key(high, low));
    }

    /** Likewise. */
    boolean takeCommit(Link from, long high, long low, int mark, byte[] value) {
        int slot = lone.findToCommit(from, high, low, value.length);
        if (slot == LoneClaims.ABSENT || committer.bytes() > SHARD_FULL_BYTES) {
            return false;
        }
        lone.commit(slot, 0, value, 0, value.length, mark);
        committer.add(new Key(high, low), value, from.patience());
        if (from instanceof RemoteWorker worker) {
            worker.wins.expect();
        }
        return true;
    }

    private boolean grantAlone(Link from, long high, long low, int mark) {
        boolean hurried = !(from instanceof RemoteWorker) && FrameDraft.isHurried(from.patience());
        if (hurried && !hearing.isOver()) {
            return false; // It must not join the unanswered ones, which are let out slowly and in order.
        }
        boolean now = hurried || (mayGrant() && unanswered.letsPass());
        if (counts.has(high, low)
                || (!now && !mayGrant() && ungranted.size() < MOST_TOLD_TO_WAIT && !(from instanceof RemoteWorker))
                || !claimAlone(from, high, low, now ? LoneClaims.HELD : LoneClaims.ASKED, mark)) {
            return false;
        }
        if (from instanceof RemoteWorker worker) {
            worker.grants.expect();
        }
        if (now) {
            sendGrant(from, high, low, mark);
        } else {
            unanswered.add(high, low);
        }
        return true;
    }

    private int grantUnanswered(long[] keys, int length) {
        prefetch(keys, 0, length);
        int granted = 0;
        for (int i = 0; i < length; i += 2) {
            granted += grantUnanswered(keys[i], keys[i + 1]) ? 1 : 0;
        }
        return granted;
    }

    private boolean grantUnanswered(long high, long low) {
        int slot = lone.find(high, low, LoneClaims.ASKED);
        if (slot == LoneClaims.ABSENT) {
            return false;
        }
        if (isAway(lone.waiter(slot))) {
            var unused = get(new Key(high, low));
            return false;
        }
        lone.grant(slot);
        sendGrant(lone.waiter(slot), high, low, lone.mark(slot));
        return true;
    }

    private void sendGrant(Link to, long high, long low, int mark) {
        if (!(to instanceof RemoteWorker worker && worker.grants.give(mark, low))) {
            Wire.writeGranted(high, low, CrashCount.NONE, answer);
            sendAnswer(to);
        }
    }

    private void sendWin(int slot, long high, long low) {
        Link to = lone.waiter(slot);
        if (!(to instanceof RemoteWorker worker)) {
            Wire.writeWon(high, low, lone.mark(slot), answer);
            sendAnswer(to);
        } else if (!worker.wins.give(lone.mark(slot), low)) {
            sendDown(to, KeyMessage.Won.of(new Key(high, low), lone.value(slot)));
        }
    }

    /** An unanswered claim becomes one that has been told to wait. */
    @Override
    protected void expanded(Pending pending, Link waiter, int state) {
        if (waiter instanceof RemoteWorker worker && state != LoneClaims.HELD) {
            (state == LoneClaims.ASKED ? worker.grants : worker.wins).withdraw();
        }
        if (pending.holder == null) {
            ungranted.add(pending);
            sendDown(waiter, new Wait(pending.key()));
        }
    }

    @Override
    protected void releasedAlone(Release release, Link waiter, int state) {
        if (waiter instanceof RemoteWorker worker && state == LoneClaims.ASKED) {
            worker.grants.withdraw();
        }
    }

    private boolean readLater(Link hub, Key key) {
        Pending pending = claimReserved(hub, key);
        if (pending != null) {
            pending.hurried = FrameDraft.isHurried(hub.patience());
            coldReads.add(pending, hub);
        }
        return pending != null;
    }

    /** A commit that came meanwhile gets the saved value through the log, where it loses. */
    private void read(Pending pending, Link asker, byte @Nullable [] value) {
        if (get(pending.key()) != pending) {
            return;
        }
        if (value != null && pending.commit == null) {
            deliver(new Saved(pending.key(), value));
            return;
        }
        endReservation(pending);
        if (pending.holder != asker) {
            sendDown(asker, new Wait(pending.key()));
        }
    }

    private void sendAnswer(Link hub) {
        hub.sendEncoded(answer.array(), 0, answer.size(), Patience.downTo(hub));
        answer.truncate(0);
    }

    @Override
    public void received(Link link, Message message) {
        switch (message) {
            case SectionMessage section -> sections.received(link, section);
            case Commit unused when committer.bytes() > SHARD_FULL_BYTES -> link.close();
            case Release release
            when release.crashes() != CrashCount.NONE -> {
                remember(release.key(), release.crashes());
                received(link, release);
            }
            case Watch watch -> watch(link, watch);
            case KeyMessage key -> received(link, key);
            case Alarm unused -> peers.noteLoss();
            case Repeated unused -> hearing.heard(link);
            default -> {}
        }
    }

    /** A Watch may ask for a chunk's receipt, or read a retired chunk. A Commit of the latter must save it again. */
    private void watch(Link hub, Watch watch) {
        Key key = watch.key();
        if (results.get(Chunks.receiptOf(key)) != null) {
            sendDown(hub, new Saved(key, new byte[0]));
            return;
        }
        received(hub, watch);
        // Asking only after the miss leaves no moment in which the chunk could be retired unseen.
        Pending pending = get(key);
        byte[] chunk = pending != null && pending.commit == null ? results.content(key) : null;
        if (chunk != null) {
            deliver(new Saved(key, chunk));
        }
    }

    /** A hub's workers outlive it, and will repeat what they hold through another. */
    @Override
    public void closed(Link link, String reason) {
        orphans = true;
        hearing.lost(link);
        if (FailureTimes.isQuiet(link)) {
            peers.noteLoss();
        }
        peers.closed(link);
        closed(sections.closed(link), Loss.NO_DEATH);
    }

    @Override
    public long tick(long now) {
        sections.drain();
        long next = Math.min(coldReads.tick(now), peers.tick(now));
        next = Math.min(next, Math.min(super.tick(now), committer.tick(now)));
        orphans = orphans && committer.bytes() > 0;
        next = Math.min(next, hearing.tick(now));
        if (mayGrant()) {
            next = Math.min(next, unanswered.release(now, this::grantUnanswered));
        }
        if (mayGrant() && !ungranted.isEmpty()) {
            List<Pending> waiting = List.copyOf(ungranted);
            ungranted.clear();
            waiting.forEach(pending -> settle(pending, 0));
        }
        counts.expire(now);
        sections.answer(committer.bytes() < SLOW_BYTES);
        return next;
    }

    @Override
    protected Pending create(Key key) {
        Pending pending = new Pending(key);
        pending.crashes = counts.of(key);
        return pending;
    }

    @Override
    protected byte @Nullable [] lookUp(Key key) {
        return results.get(key);
    }

    @Override
    protected boolean isLate(Link waiter) {
        return waiter instanceof RemoteWorker worker ? worker.late || peers.isLate(worker.hub) : peers.isLate(waiter);
    }

    @Override
    protected void blamed(Pending pending) {
        pending.crashes = counts.raise(pending.key(), pending.crashes, loop.now());
    }

    @Override
    protected void asked(Pending pending, Link from) {
        pending.hurried |= FrameDraft.isHurried(from.patience());
        if (pending.commit != null) {
            linger.hurry(from.patience());
        }
        settle(pending, 0);
        if (pending.holder != from) {
            sendDown(from, new Wait(pending.key()));
        }
    }

    @Override
    protected void save(Pending pending, Commit commit, Link from) {
        committer.add(commit.key(), commit.value(), from.patience());
    }

    @Override
    protected void settle(Pending pending, long patience) {
        if (!pending.isVacant() || get(pending.key()) != pending) {
            return;
        }
        if (pending.waiters() == 0) {
            drop(pending);
            ungranted.remove(pending);
        } else if (mayGrant() || (pending.hurried && hearing.isOver())) {
            grant(pending);
        } else {
            ungranted.add(pending);
        }
    }

    private void quiet(Link hub) {
        if (peers.hasRecentLoss()) {
            revoke(sections.withWorkers(hub), Loss.NO_DEATH);
        }
    }

    /** Answers those who wait for the keys of an entry. See {@link Committer.Listener}. */
    private void applied(long[] keys, int length, boolean allWon) {
        unanswered.saved(length / 2);
        for (int from = 0; from < length; from += 2 * MessageBatch.CAPACITY) {
            int to = Math.min(length, from + 2 * MessageBatch.CAPACITY);
            prefetch(keys, from, to);
            for (int i = from; i < to; i += 2) {
                applied(keys[i], keys[i + 1], allWon);
            }
        }
        // No win may follow the news that its result has been retired.
        sections.answer(false);
    }

    void prefetch(long[] keys, int from, int to) {
        long sum = 0;
        for (int i = from; i < to; i += 2) {
            sum += lone.prefetch(keys[i], keys[i + 1]);
        }
        Prefetch.keep(sum);
    }

    private void applied(long high, long low, boolean won) {
        int slot = won ? lone.find(high, low, LoneClaims.COMMITTED) : LoneClaims.ABSENT;
        if (slot != LoneClaims.ABSENT) {
            sendWin(slot, high, low);
            lone.remove(slot);
            return;
        }
        Key key = new Key(high, low);
        Pending pending = get(key);
        if (pending == null || pending.commit == null) {
            throw new IllegalStateException("The commit of " + key + " was dropped on its way to disk");
        }
        byte[] value = won ? pending.commit.value() : results.get(key);
        if (value != null) {
            deliver(new Saved(key, value));
        } else {
            // It lost to a value that has since been forgotten.
            committer.add(key, pending.commit.value(), 0);
        }
    }

    private boolean mayGrant() {
        return hearing.isOver() && committer.bytes() < SLOW_BYTES;
    }

    private void remember(Key key, CrashCount told) {
        CrashCount crashes = counts.raise(key, told, loop.now());
        Pending pending = get(key);
        if (pending != null) {
            pending.crashes = crashes;
        }
    }
}
