package dev.knotwork.store;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.knotwork.KnotworkException;
import dev.knotwork.store.base.Limits;
import dev.knotwork.store.forget.Forget;
import dev.knotwork.store.forget.Forgetting;
import dev.knotwork.store.forget.Mending;
import dev.knotwork.store.forget.ShardOrder;
import dev.knotwork.store.log.ResultBatch;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/** Real stores behind a made-up Raft, and the chunks in them as a hub with a perfect cache serves them. */
final class Shards implements Forgetting.Cluster, Mending.Cluster, ChunkStore, AutoCloseable {
    static final int COUNT = 3;

    /** Something that happens in the middle of a forgetting. It may throw, to stop that. */
    interface Event {
        void happen(int shard) throws IOException;
    }

    Event beforeEntry = _ -> {};
    Event afterEntry = _ -> {};
    Event onShutOut = _ -> {};
    BooleanSupplier quiet = () -> true;
    List<Key> held = List.of();
    int retries;
    int steps;
    int drops;
    Mending.Cuts cuts = Mending.Cuts.NONE;
    long now = 1;
    long room = Long.MAX_VALUE;

    /** Small enough for many steps, and for a page to end at each name. */
    long stepBytes = 2_000;

    /** If set, it draws the shard that takes each next step, as if they went side by side. */
    RandomGenerator turns;

    private final Path root;
    private final Limits limits;
    private final SplittableRandom random = new SplittableRandom(1);
    private final ResultStore[] stores = new ResultStore[COUNT];
    private final List<List<byte[]>> logs = new ArrayList<>();
    private final Map<Key, byte[]> cache = new HashMap<>();
    private long epoch;

    Shards() throws IOException {
        this(Samples.TINY);
    }

    Shards(Limits limits) throws IOException {
        this.limits = limits;
        root = Files.createTempDirectory("shards");
        for (int shard = 0; shard < COUNT; shard++) {
            logs.add(new ArrayList<>());
            stores[shard] = ResultStore.open(dir(shard), limits);
        }
    }

    Forgetting.Outcome forget(long ageMillis) throws IOException {
        return forget(ageMillis, Forgetting.FirstAnswers.KEEP);
    }

    Forgetting.Outcome forget(long ageMillis, Forgetting.FirstAnswers firstAnswers) throws IOException {
        now++;
        return Forgetting.run(this, Duration.ofMillis(ageMillis), firstAnswers, random);
    }

    /** Saves a value unless the key has one, and returns the winner. */
    byte[] save(Key key, byte[] value) {
        ResultBatch batch = new ResultBatch();
        batch.add(key, value);
        try {
            apply(key.shard(COUNT), batch.finish(now++));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return get(key);
    }

    byte[] get(Key key) {
        try {
            return stores[key.shard(COUNT)].get(key);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    ResultStore store(int shard) {
        return stores[shard];
    }

    Path dir(int shard) {
        return root.resolve("" + shard);
    }

    long records() {
        return List.of(stores).stream().mapToLong(ResultStore::count).sum();
    }

    void checkpoint(int shard) throws IOException {
        stores[shard].checkpoint(logs.get(shard).size() - 1L);
    }

    /** A member that was behind, at the last checkpoint, catches up and takes the lead. */
    void elect(int shard) throws IOException {
        stores[shard].close();
        stores[shard] = ResultStore.open(dir(shard), limits);
        for (long index = stores[shard].openedAt() + 1; index < logs.get(shard).size(); index++) {
            stores[shard].apply(index, ByteBuffer.wrap(logs.get(shard).get((int) index)));
        }
    }

    void apply(int shard, byte[] entry) throws IOException {
        logs.get(shard).add(entry);
        stores[shard].apply(logs.get(shard).size() - 1L, ByteBuffer.wrap(entry));
    }

    /** The same chunks, with no cache before them. */
    ChunkStore uncached() {
        return new ChunkStore() {
            @Override
            public CompletableFuture<byte[]> read(Key key) {
                try {
                    byte[] chunk = stores[key.shard(COUNT)].content(key);
                    return chunk != null ? completedFuture(chunk) : failedFuture(new KnotworkException("Lost " + key));
                } catch (IOException e) {
                    return failedFuture(e);
                }
            }

            @Override
            public CompletableFuture<Boolean> has(Key key) {
                return completedFuture(get(key) != null);
            }

            @Override
            public CompletableFuture<?> write(Key key, byte[] chunk) {
                return completedFuture(save(key, chunk));
            }
        };
    }

    @Override
    public CompletableFuture<byte[]> read(Key key) {
        return uncached().read(key).thenApply(chunk -> cache.computeIfAbsent(key, _ -> chunk));
    }

    @Override
    public CompletableFuture<Boolean> has(Key key) {
        return cache.containsKey(key) ? completedFuture(true) : uncached().has(key);
    }

    @Override
    public CompletableFuture<?> write(Key key, byte[] chunk) {
        return completedFuture(cache.computeIfAbsent(key, _ -> save(key, chunk)));
    }

    @Override
    public int shards() {
        return COUNT;
    }

    @Override
    public void repeat(List<Integer> shards, Forgetting.ShardJob job) throws IOException {
        for (List<Integer> left = new ArrayList<>(shards); !left.isEmpty(); ) {
            int turn = turns == null ? 0 : turns.nextInt(left.size());
            if (!job.step(left.get(turn))) {
                left.remove(turn);
            }
        }
    }

    /** It tries again after an election, which closes the store in hand. */
    @Override
    public <A> A give(int shard, ShardOrder<A> order) throws IOException {
        ResultStore leader = stores[shard];
        Forget.Leader log = new Forget.Leader() {
            @Override
            public void append(byte[] entry) throws IOException {
                beforeEntry.happen(shard);
                apply(shard, entry);
                afterEntry.happen(shard);
                if (stores[shard] != leader) {
                    throw new IOException("deposed");
                }
            }

            @Override
            public long room() {
                return room;
            }

            @Override
            public void shutOutOldHubs() {
                try {
                    onShutOut.happen(shard);
                } catch (IOException e) {
                    throw new UncheckedIOException(e);
                }
            }
        };
        try {
            return leader.forget(log, InstantSource.fixed(Instant.ofEpochMilli(now)), stepBytes)
                    .carryOut(order);
        } catch (IOException e) {
            if (!"deposed".equals(e.getMessage())) {
                throw e;
            }
            return give(shard, order);
        }
    }

    @Override
    public Optional<List<Key>> takeCensus(long ticket) {
        if (ticket > epoch && quiet.getAsBoolean()) {
            epoch = ticket;
            cache.clear();
        }
        return epoch == ticket ? Optional.of(held) : Optional.empty();
    }

    @Override
    public Forgetting.Epochs epochs() {
        return new Forgetting.Epochs(epoch, epoch);
    }

    @Override
    public void dropWhatCameOfFirstAnswers() {
        drops++;
    }

    @Override
    public void cutting(long before, Forgetting.FirstAnswers firstAnswers) {
        cuts = new Mending.Cuts(
                Math.max(before, cuts.results()),
                Math.max(firstAnswers == Forgetting.FirstAnswers.FREE ? before : 0, cuts.firstAnswers()));
    }

    @Override
    public void beginEpoch(long ticket) {
        epoch = ticket;
        cache.clear();
    }

    /** Mends the shards if they need it, and returns how many values that ended. */
    long mend() throws IOException {
        Mending.Survey survey = Mending.Survey.of(this);
        return survey.needsMending() ? Mending.run(this, survey, cuts, random) : 0;
    }

    int entries(int shard) {
        return logs.get(shard).size();
    }

    /** The shard goes on from a backup that has so many of its entries. */
    void restore(int shard, int entries) throws IOException {
        stores[shard].close();
        Samples.delete(dir(shard));
        logs.get(shard).subList(entries, entries(shard)).clear();
        elect(shard);
        apply(shard, Mending.doubt(stores[shard].marks()));
    }

    @Override
    public void stepped(int shard, ShardOrder.Step step) {
        steps++;
    }

    @Override
    public boolean pauseToRetry(Duration tried) {
        return retries-- > 0;
    }

    @Override
    public void close() throws IOException {
        for (ResultStore store : stores) {
            store.close();
        }
        Samples.delete(root);
    }
}
