package dev.knotwork.sim.cluster;

import dev.knotwork.sim.net.Violation;
import dev.knotwork.sim.program.Program;
import dev.knotwork.store.log.ResultBatch;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Content;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Puts content straight into the shards' logs, has workers hold its names, and checks that no name dangles. */
public final class Contents implements ChunkStore {
    private final World world;
    private final Operator operator;
    private final List<Key> written = new ArrayList<>();
    private final ArrayDeque<byte[]> unsaved = new ArrayDeque<>();

    public Contents(World world, Operator operator) {
        this.world = world;
        this.operator = operator;
    }

    /** Stores a chain in which each piece names the one before. Half of the time, a worker comes to hold the last. */
    public void addChain() throws IOException {
        List<Key> named = List.of();
        for (long left = world.clock.spread(1, 4); left > 0; left--) {
            named = List.of(Content.write(this, new ByteArrayInputStream(Program.arguments(written.size())), named));
            for (byte[] chunk; (chunk = unsaved.poll()) != null; ) {
                save(chunk);
            }
        }
        List<ScriptedWorker> bound = world.liveWorkers().stream()
                .filter(worker -> worker.census.isBound())
                .toList();
        if (!bound.isEmpty() && world.clock.oneIn(2)) {
            world.clock.pick(bound).census.names.addAll(named);
        }
    }

    /** Whatever stored content names is stored. */
    public void checkStored() {
        for (Key key : written) {
            byte[] chunk = find(key);
            if (chunk != null) {
                Content.namedBy(key, chunk).forEach(name -> require(name, "content " + key));
            }
        }
    }

    /** Whatever a worker holds is stored. Every worker must have had the time to reach a hub. */
    public void checkHeld() {
        world.liveWorkers().forEach(worker -> worker.census.names.forEach(name -> require(name, worker.node.name)));
    }

    public long gone() {
        return written.stream().filter(key -> find(key) == null).count();
    }

    private void save(byte[] chunk) throws IOException {
        Key key = Key.ofContent(chunk);
        ResultBatch batch = new ResultBatch();
        batch.add(key, chunk);
        operator.append(key.shard(operator.shards()), batch.finish(world.calendar.millis()));
        written.add(key);
    }

    private void require(Key name, String holder) {
        Violation.unless(find(name) != null, () -> "P2: " + holder + " names " + name + ", which is gone");
    }

    private byte @Nullable [] find(Key key) {
        return world.stored(key.shard(operator.shards())).committed().content(key);
    }

    @Override
    public CompletableFuture<?> write(Key key, byte[] chunk) {
        unsaved.add(chunk);
        return CompletableFuture.completedFuture(true);
    }

    @Override
    public CompletableFuture<Boolean> has(Key key) {
        return CompletableFuture.completedFuture(false);
    }

    @Override
    public CompletableFuture<byte[]> read(Key key) {
        throw new UnsupportedOperationException("Scripts read no content");
    }
}
