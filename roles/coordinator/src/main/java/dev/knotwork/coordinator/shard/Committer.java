package dev.knotwork.coordinator.shard;

import dev.knotwork.coordinator.member.Appends;
import dev.knotwork.protocol.CommitGate;
import dev.knotwork.protocol.FrameDraft;
import dev.knotwork.replication.Group;
import dev.knotwork.store.log.ResultBatch;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Origins;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Groups commits into Raft entries. An entry leaves when it is {@linkplain Linger due}, or so large that waiting would
 * save nothing more. A small one also waits until none is under way.
 *
 * <p>None leaves once the {@link DiskRation} is spent. Commits then gather, which stops grants and so all work.
 *
 * <p>A hurried commit goes in the next entry. It cannot pass those under way, so while such commits come, those are limited by what the shard is saving.
 */
final class Committer {
    private static final int SMALL_BYTES = 128 * 1024;
    private static final int LARGE_BYTES = 512 * 1024;

    /** What may be under way goes in so many entries, so that their writes, syncs and trips overlap. */
    private static final int FULL_ENTRIES = 4;

    /** Short ones, such as those of hurried commits, may come on top. Raft sends a follower no more at once. */
    private static final int MOST_ENTRIES = 8;

    /** An entry is closed at this size, which leaves room for the value that crosses it. */
    private static final int FULL_BYTES = Group.MAX_ENTRY_BYTES / 2;

    /** For so long after a small hurried commit, the bytes under way are limited to what it has saved lately. */
    private static final long BRISK_NANOS = 1_000_000_000;

    /** So many may always be under way, in two entries. */
    private static final int LEAST_BRISK_BYTES = 512 * 1024;

    /**
     * What is saved is averaged over this time. So it is the longest wait that a full disk adds to a small call, and the longest trip
     * at which a group keeps its rate. See journal/a-cliff-at-the-log.md.
     */
    private static final double MEMORY_NANOS = 400_000_000;

    /** What a result adds to an entry beside its value, at most. */
    private static final int HEAD_BYTES = 25;

    /** A result can take this long to come from its worker, so a time that is no earlier stands. */
    private static final long SLACK_MILLIS = 5_000;

    interface Listener {
        /**
         * An entry is on a majority's disks, and applied here.
         *
         * @param keys the high and the low half of each key in turn, up to {@code length}
         * @param allWon no value lost to an earlier one or was dated anew, as is nearly always so. Then nothing need be read back.
         */
        void applied(long[] keys, int length, boolean allWon);
    }

    /** An entry that is being filled, or is under way. */
    private static final class Entry {
        final ResultBatch batch = new ResultBatch();
        long[] keys = new long[64];
        int length;
        int bytes;
        boolean isAltered;
        boolean isHurried;
    }

    private final Appends appends;
    private final Linger linger;
    private final InstantSource calendar;
    private final Results results;
    private final DiskRation ration;
    private final Listener listener;
    private final ArrayDeque<Entry> queue = new ArrayDeque<>();

    /** An entry that has been applied, whose arrays will serve again. */
    private @Nullable Entry spare;

    private long queuedBytes;
    private long sentBytes;
    private long briskUntil;
    private int hurriedUnderWay;
    private double savedLately;
    private long savedAt;

    /** Since when it has saved nothing of what waits, if anything does. */
    private long movedAt = Long.MAX_VALUE;

    /** The time of this turn. */
    private long now;

    Committer(
            Appends appends,
            Linger linger,
            InstantSource calendar,
            Results results,
            DiskRation ration,
            Listener listener) {
        this.ration = ration;
        this.linger = linger;
        this.appends = appends;
        this.calendar = calendar;
        this.results = results;
        this.listener = listener;
    }

    void add(Key key, byte[] offered, long patience) {
        byte[] value = Origins.dated(key, offered, calendar, SLACK_MILLIS);
        boolean hurried = FrameDraft.isHurried(patience) && value.length < CommitGate.LARGE_BYTES;
        Entry entry = hurried ? nextToLeave() : lastToLeave();
        entry.batch.add(key, value);
        entry.isAltered |= value != offered;
        if (entry.length == entry.keys.length) {
            entry.keys = Arrays.copyOf(entry.keys, 2 * entry.length);
        }
        entry.keys[entry.length++] = key.high();
        entry.keys[entry.length++] = key.low();
        entry.bytes += HEAD_BYTES + value.length;
        queuedBytes += HEAD_BYTES + value.length;
        linger.hurry(patience);
    }

    private Entry lastToLeave() {
        if (queue.isEmpty() || queue.getLast().bytes >= entryBytes()) {
            queue.addLast(newEntry());
        }
        return queue.getLast();
    }

    private Entry nextToLeave() {
        briskUntil = now + BRISK_NANOS;
        if (queue.isEmpty() || queue.getFirst().bytes >= entryBytes()) {
            queue.addFirst(newEntry());
        }
        queue.getFirst().isHurried = true;
        return queue.getFirst();
    }

    private Entry newEntry() {
        Entry entry = spare == null ? new Entry() : spare;
        spare = null;
        return entry;
    }

    /** The size of all that is not yet applied. */
    long bytes() {
        return queuedBytes + sentBytes;
    }

    /** How long it has had something to save, and saved nothing. */
    long unsavedNanos(long now) {
        return Math.max(0, now - movedAt);
    }

    /** Returns when to call it again. */
    long tick(long now) {
        this.now = now;
        long next = Math.min(ration.tick(now), appends.tick(now));
        movedAt = bytes() == 0 ? Long.MAX_VALUE : Math.min(movedAt, now);
        long due = linger.due(now);
        while (hasRoom() && (now >= due || queuedBytes >= LARGE_BYTES)) {
            send();
        }
        if (queue.isEmpty()) {
            linger.emptied();
        }
        return hasRoom() ? Math.min(next, due) : next;
    }

    /** Whether there is an entry to send, and those under way allow it. */
    private boolean hasRoom() {
        if (queue.isEmpty() || ration.bytes <= 0) {
            return false;
        }
        if (queue.getFirst().isHurried && hurriedUnderWay == 0) {
            return true;
        }
        return appends.underWay() < (queuedBytes < SMALL_BYTES ? 1 : MOST_ENTRIES) && sentBytes < mostUnderWay();
    }

    private int mostUnderWay() {
        int most = FULL_ENTRIES * FULL_BYTES;
        return now < briskUntil ? Math.clamp((long) savedLately, LEAST_BRISK_BYTES, most) : most;
    }

    private int entryBytes() {
        return Math.max(LEAST_BRISK_BYTES / 2, mostUnderWay() / FULL_ENTRIES);
    }

    private void send() {
        Entry entry = queue.removeFirst();
        queuedBytes -= entry.bytes;
        sentBytes += entry.bytes;
        ration.bytes -= entry.bytes;
        hurriedUnderWay += entry.isHurried ? 1 : 0;
        long sentAt = now;
        linger.sent(now);
        long losses = results.losses();
        appends.append(entry.batch.finish(calendar.millis()), () -> {
            sentBytes -= entry.bytes;
            savedLately = savedLately * Math.exp((savedAt - now) / MEMORY_NANOS) + entry.bytes;
            savedAt = now;
            movedAt = now;
            hurriedUnderWay -= entry.isHurried ? 1 : 0;
            linger.took(now - sentAt);
            listener.applied(entry.keys, entry.length, results.losses() == losses && !entry.isAltered);
            entry.isAltered = false;
            entry.isHurried = false;
            entry.length = 0;
            entry.bytes = 0;
            spare = entry;
        });
    }
}
