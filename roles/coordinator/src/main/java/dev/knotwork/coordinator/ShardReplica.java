package dev.knotwork.coordinator;

import dev.knotwork.coordinator.growth.ShardCopy;
import dev.knotwork.coordinator.shard.Results;
import dev.knotwork.coordinator.shard.Shard;
import dev.knotwork.protocol.Loop;
import dev.knotwork.replication.Group;
import dev.knotwork.replication.Replica;
import dev.knotwork.store.ResultStore;
import dev.knotwork.store.Sighting;
import dev.knotwork.store.forget.Forget;
import dev.knotwork.store.forget.Marks;
import dev.knotwork.store.forget.Mending;
import dev.knotwork.store.forget.ShardOrder;
import dev.knotwork.store.log.SyncedEntry;
import dev.knotwork.store.slice.MovedKeys;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Joins a {@link Shard} on its loop to its store on disk and its Raft group. */
final class ShardReplica implements Replica, Results, Forget.Leader {

    private static final long FORGET_STEP_BYTES = 256 << 20;

    /** Each shard bounds the reads that it has under way. */
    private static final Executor READERS = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("cold-read").daemon().factory());

    private final ResultStore store;
    private final MovedKeys moved;
    private final Group group;
    private final Loop loop;
    private final Shard shard;
    private final AtomicLong losses = new AtomicLong();
    private volatile boolean closed;
    private volatile long stripeRoom = Long.MAX_VALUE;
    private final Predicate<Marks> mayServe;
    private final InstantSource calendar;

    /** Null unless this member leads. */
    private volatile @Nullable ShardCopy leading;

    /** The term in which it leads but does not serve yet, or 0. It belongs to the loop's thread. */
    private long waitingTerm;

    /**
     * @param mayServe whether the store has all the shard's keys, which that of a new stripe has yet to copy, and this
     *     machine knows the time
     * @param calendar says what is old
     */
    ShardReplica(
            ResultStore store, Group group, Loop loop, Shard shard, Predicate<Marks> mayServe, InstantSource calendar) {
        this.calendar = calendar;
        this.mayServe = mayServe;
        this.store = store;
        this.group = group;
        this.loop = loop;
        this.shard = shard;
        this.moved = store.movedKeys(key -> shard.owns(key), READERS);
    }

    @Override
    public byte @Nullable [] get(Key key) {
        try {
            return store.get(key);
        } catch (IOException e) {
            unreadable(e);
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public byte @Nullable [] content(Key key) {
        try {
            return store.content(key);
        } catch (IOException e) {
            unreadable(e);
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Marks marks() {
        return store.marks();
    }

    @Override
    public Sighting screen(List<Key> keys) {
        try {
            return store.screen(keys);
        } catch (IOException e) {
            unreadable(e);
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public Executor readers() {
        return READERS;
    }

    @Override
    public long count() {
        return Math.max(0, store.count() - moved.count());
    }

    @Override
    public boolean owns(Key key) {
        return shard.owns(key);
    }

    @Override
    public long losses() {
        return losses.get();
    }

    @Override
    public long openedAt() {
        return store.openedAt();
    }

    @Override
    public void apply(long index, ByteBuffer entry) throws IOException {
        apply(index, entry, null, false);
    }

    @Override
    public boolean apply(long index, ByteBuffer entry, Path file, long offset, boolean whole) throws IOException {
        return apply(index, entry, new SyncedEntry(file, offset), whole);
    }

    private boolean apply(long index, ByteBuffer entry, @Nullable SyncedEntry source, boolean allWin)
            throws IOException {
        Marks before = store.marks();
        int lost = store.apply(index, entry, source, allWin).size();
        losses.addAndGet(lost);
        if (leading != null && store.marks().retiresMoreThan(before)) {
            loop.execute(shard::announceRetirement);
        }
        return lost == 0;
    }

    @Override
    public void resumed(long index) throws IOException {
        apply(index, ByteBuffer.wrap(Mending.doubt(store.marks())));
    }

    @Override
    public boolean wantsCheckpoint() {
        return store.wantsCheckpoint();
    }

    @Override
    public List<Part> checkpoint(long index) throws IOException {
        return store.checkpoint(index).stream()
                .map(part -> new Part(part.file(), part.length()))
                .toList();
    }

    @Override
    public void leading(long term) {
        leading = new ShardCopy(term, store.slices(), group);
        loop.execute(() -> {
            waitingTerm = term;
            serve();
        });
    }

    /** Serves, if it leads and now may. */
    void reconsider() {
        loop.execute(this::serve);
    }

    private void serve() {
        if (waitingTerm == 0) {
            shard.reconsider();
        } else if (mayServe.test(store.marks())) {
            shard.lead(waitingTerm, group, this);
            waitingTerm = 0;
        } else {
            shard.standBy();
        }
    }

    @Override
    public void following() {
        leading = null;
        loop.execute(() -> {
            waitingTerm = 0;
            shard.follow();
        });
    }

    @Override
    public void close() throws IOException {
        closed = true;
        store.close();
    }

    /** Whether it leads, and holds all of the shard's keys. */
    boolean isServing() {
        return leading != null && !store.marks().inDoubt() && mayServe.test(store.marks());
    }

    /** Empty unless it leads. */
    Optional<ShardCopy> copy() {
        return Optional.ofNullable(leading);
    }

    /** Blocks until it is applied here. */
    <A> A carryOut(ShardOrder<A> order) throws IOException {
        A answer = store.forget(this, calendar, FORGET_STEP_BYTES).carryOut(order);
        if (order instanceof ShardOrder.Resume) {
            reconsider();
        }
        return answer;
    }

    @Override
    public void append(byte[] entry) {
        group.append(entry).join();
    }

    /** Says how much the shard's other members have free, before an order that may copy. */
    void limitRoom(long bytes) {
        stripeRoom = bytes;
    }

    @Override
    public long room() throws IOException {
        return Math.min(store.room(), stripeRoom);
    }

    @Override
    public void shutOutOldHubs() {
        CompletableFuture.runAsync(shard::shutOutOldHubs, loop).join();
    }

    /** Any failed read stops the member. A shard that only stopped answering would keep the lead of its group. */
    private void unreadable(IOException cause) {
        if (!closed) {
            group.failed(cause);
        }
    }
}
