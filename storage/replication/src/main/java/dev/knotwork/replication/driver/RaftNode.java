package dev.knotwork.replication.driver;

import dev.knotwork.replication.Replica;
import dev.knotwork.replication.folder.LogFiles;
import dev.knotwork.replication.folder.MemberFolder;
import dev.knotwork.replication.link.Connection;
import dev.knotwork.replication.link.Verdict;
import dev.knotwork.replication.raft.Entry;
import dev.knotwork.replication.raft.HardState;
import dev.knotwork.replication.raft.Message.Append;
import dev.knotwork.replication.raft.Message.Envelope;
import dev.knotwork.replication.raft.Position;
import dev.knotwork.replication.raft.Raft;
import dev.knotwork.replication.raft.RaftHost;
import dev.knotwork.values.FileCheck.Pace;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A member while it runs: one {@link Raft}, one open replica and one log.
 *
 * <p>Raft has no thread of its own. Whichever thread has an event for it takes the lock and calls it, and what Raft
 * asks for goes to the queues of the {@link MemberWriter} and the {@link Sender}s. Nothing waits for a disk or a peer under
 * the lock, or logs, so a member whose disk hangs still answers.
 */
public final class RaftNode {
    private static final int APPLY_BYTES = 1 << 20;

    private final MemberContext context;
    private final Replica replica;
    private final LogFiles log;
    private final ReplicaDriver driver;
    private final MemberWriter writer;
    private final Verdicts verdicts = new Verdicts();
    private final Map<Integer, Sender> senders = new HashMap<>();
    private final Thread writing;
    private final ReentrantLock lock = new ReentrantLock();
    private final Condition committed = lock.newCondition();
    private final Raft raft;

    /** The appends of this term that are not applied yet, in order. */
    private final ArrayDeque<Pending> pending = new ArrayDeque<>();

    private long pendingBytes;

    /** The term in which the replica has been told that it leads, or 0. */
    private long ledTerm;

    private boolean stopped;

    private record Pending(long index, int size, CompletableFuture<@Nullable Void> done) {}

    private interface Chore {
        void run() throws IOException, InterruptedException;
    }

    /** Takes Raft's wishes for a checkpoint. No method may block. */
    public interface Checkpoints {
        void want(int seat);

        void unwant();

        void wantEmpty(Position at);
    }

    /** If it fails to start, the log and the replica are the caller's to close. */
    public RaftNode(
            MemberContext context,
            MemberFolder.Loaded loaded,
            Replica replica,
            Checkpoints checkpoints,
            int patienceMillis)
            throws IOException {
        this.context = context;
        this.replica = replica;
        log = loaded.log();
        driver = new ReplicaDriver(
                context,
                log,
                replica,
                verdicts,
                () -> ask(Raft::everyoneHas),
                () -> ask(Raft::settled),
                index -> tell(raft -> raft.compact(index)));
        writer = new MemberWriter(context.folder(), log);
        context.seats().others().forEach(seat -> senders.put(seat, new Sender(context, seat, this::dataOf, verdicts)));
        raft = new Raft(
                new Raft.Options(
                        context.seats().own(),
                        context.placement(),
                        patienceMillis,
                        new Random(new SecureRandom().nextLong())),
                loaded.stored(),
                new Effects(checkpoints));
        raft.applied(driver.skipWhatTheReplicaHas(raft.log()));
        IntConsumer onSynced = writes -> tell(raft -> raft.synced(writes));
        writing = spawn("write", () -> writer.run(onSynced));
        spawn("apply", this::applyAll);
        senders.forEach((seat, sender) -> spawn("send" + seat, sender::run));
    }

    /** Gives Raft an event, unless the node has stopped. */
    public void tell(Consumer<Raft> event) {
        lock.lock();
        try {
            if (!stopped) {
                event.accept(raft);
                settle();
            }
        } finally {
            lock.unlock();
        }
    }

    /** Gives Raft a peer's message, and keeps the verdict that came with it if that peer leads this member. */
    public void receive(int from, Envelope envelope, Verdict verdict) {
        tell(raft -> {
            raft.receive(from, envelope);
            if (envelope.message() instanceof Append
                    && envelope.cluster() == context.folder().cluster()
                    && envelope.term() == raft.term()
                    && raft.leader() == from) {
                verdicts.hear(verdict);
            }
        });
    }

    /** Reads Raft's state. */
    public <T> T ask(Function<Raft, T> question) {
        lock.lock();
        try {
            return question.apply(raft);
        } finally {
            lock.unlock();
        }
    }

    /** See {@link Group#append}. */
    public CompletableFuture<?> append(byte[] entry) {
        lock.lock();
        try {
            if (pending.size() >= LogSizes.ENTRIES_UNDER_WAY
                    || pendingBytes + entry.length > LogSizes.BYTES_UNDER_WAY) {
                // Later entries must not be applied without this one.
                tell(Raft::stepDown);
            }
            OptionalLong index = ledTerm == 0 ? OptionalLong.empty() : raft.propose(entry);
            if (index.isEmpty()) {
                return CompletableFuture.failedFuture(notLeading());
            }
            pending.add(new Pending(index.getAsLong(), entry.length, new CompletableFuture<>()));
            pendingBytes += entry.length;
            return pending.getLast().done;
        } finally {
            lock.unlock();
        }
    }

    public void checkpointIfStale() {
        driver.checkpointIfStale();
    }

    public void sendCheckpoint(Connection link) throws IOException {
        try (Pin pin = driver.offerCheckpoint()) {
            link.touch();
            CheckpointCopy.send(pin, link);
        }
    }

    public Pin pin() throws IOException {
        return driver.pin();
    }

    /** Reads back every synced entry of the log, and fails the member if one is damaged. */
    public void verifyLog(Pace pace) throws IOException {
        for (Entry entry : ask(Raft::syncedEntries)) {
            pace.passed(entry.size);
            if (ask(raft -> raft.log().contains(entry))) {
                readBack(entry);
            }
        }
    }

    /** Takes no more part in the group. Its links close, so that the others need not wait for a timeout. */
    public void stop() {
        tell(raft -> {
            stopped = true;
            raft.stepDown();
            writer.close();
            senders.values().forEach(Sender::close);
        });
    }

    public void close(boolean checkpoint) throws IOException, InterruptedException {
        stop();
        try (log;
                replica) {
            writing.join();
            driver.stop(checkpoint);
        }
    }

    /** Acts on whatever the last event changed. */
    private void settle() {
        if (ledTerm != 0 && !(raft.isReadyLeader() && raft.term() == ledTerm)) {
            ledTerm = 0;
            List<Pending> failed = List.copyOf(pending);
            pending.clear();
            pendingBytes = 0;
            replica.following();
            failed.forEach(append -> append.done.completeExceptionally(notLeading()));
        }
        if (ledTerm == 0 && raft.isReadyLeader()) {
            ledTerm = raft.term();
            replica.leading(ledTerm);
        }
        if (stopped || raft.hasEntriesToApply()) {
            committed.signal();
        }
    }

    private void applyAll() throws InterruptedException {
        ArrayDeque<Entry> cached = new ArrayDeque<>();
        long cachedBytes = 0;
        for (List<Entry> entries = awaitCommitted(); !entries.isEmpty(); entries = awaitCommitted()) {
            for (Entry entry : entries) {
                if (!driver.apply(entry)) {
                    stop();
                    return;
                }
                applied(entry.index).ifPresent(append -> append.done.complete(null));
                cached.add(entry);
                cachedBytes += entry.size;
            }
            long needless = ask(raft -> raft.isReadyLeader() ? raft.settled() : Long.MAX_VALUE);
            while (!cached.isEmpty() && (cached.getFirst().index <= needless || cachedBytes > LogSizes.CACHED_BYTES)) {
                cachedBytes -= cached.getFirst().size;
                cached.removeFirst().data = null;
            }
        }
    }

    /** Returns none once the node has stopped. */
    private List<Entry> awaitCommitted() throws InterruptedException {
        lock.lock();
        try {
            while (!stopped) {
                List<Entry> due =
                        verdicts.due(raft.toApply(APPLY_BYTES), raft.lastToApply(), raft.term(), System.nanoTime());
                if (!due.isEmpty()) {
                    return due;
                }
                committed.await();
            }
            return List.of();
        } finally {
            lock.unlock();
        }
    }

    /** Returns the append that this entry answers, if any. */
    private Optional<Pending> applied(long index) {
        return ask(raft -> {
            raft.applied(index);
            settle();
            if (pending.isEmpty() || pending.getFirst().index != index) {
                return Optional.empty();
            }
            pendingBytes -= pending.getFirst().size;
            return Optional.of(pending.removeFirst());
        });
    }

    private byte @Nullable [] dataOf(Entry entry) {
        byte[] data = entry.data;
        return data != null ? data : readBack(entry);
    }

    private byte @Nullable [] readBack(Entry entry) {
        try {
            return log.read(entry);
        } catch (IOException e) {
            if (ask(raft -> !stopped && raft.log().contains(entry))) {
                context.onFailure().accept(e);
            }
            return null;
        }
    }

    private IOException notLeading() {
        return new IOException("This member does not lead " + context.name());
    }

    private Thread spawn(String name, Chore job) {
        return context.spawn(name, () -> {
            try {
                job.run();
            } catch (IOException | UncheckedIOException e) {
                context.onFailure().accept(e);
            } catch (InterruptedException e) {
                throw new IllegalStateException("Nothing interrupts this thread", e);
            }
        });
    }

    private final class Effects implements RaftHost {
        private final Checkpoints checkpoints;

        Effects(Checkpoints checkpoints) {
            this.checkpoints = checkpoints;
        }

        @Override
        public long nowMillis() {
            return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
        }

        @Override
        public long epochSecond() {
            return Instant.now().getEpochSecond();
        }

        @Override
        public void send(int seat, Envelope envelope) {
            Objects.requireNonNull(senders.get(seat)).send(envelope);
        }

        @Override
        public void save(HardState state) {
            writer.save(state);
        }

        @Override
        public void append(List<Entry> entries) {
            writer.append(entries);
        }

        @Override
        public void wantCheckpoint(int seat) {
            checkpoints.want(seat);
        }

        @Override
        public void unwantCheckpoint() {
            checkpoints.unwant();
        }

        @Override
        public void wantEmptyCheckpoint(Position at) {
            checkpoints.wantEmpty(at);
        }
    }
}
