package dev.knotwork.sim.cluster;

import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;

import dev.knotwork.coordinator.control.CensusResult;
import dev.knotwork.coordinator.control.Control;
import dev.knotwork.coordinator.shard.Shard;
import dev.knotwork.protocol.trunk.LaneService;
import dev.knotwork.protocol.trunk.Trunks;
import dev.knotwork.sim.net.LaneCosts;
import dev.knotwork.sim.net.Machine;
import dev.knotwork.store.forget.Forget;
import dev.knotwork.store.forget.Forgetting;
import dev.knotwork.store.forget.Mending;
import dev.knotwork.store.forget.ShardOrder;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Takes the orders of the real {@link Forgetting} and {@link Mending} to the simulated leaders. Those block, so wherever
 * a thread would wait, this lets simulated time pass. Only a scenario may call it, and never an event.
 */
public final class Operator implements Forgetting.Cluster, Mending.Cluster {
    private static final long LIMIT_NANOS = 600 * SECONDS;

    /** Runs before each order. By throwing, it stops whoever gives them. */
    public interface Interlude {
        void play() throws IOException;
    }

    public Interlude interlude = () -> {};

    /** A census that fails is tried again until this time. */
    public long censusDeadline;

    private final World world;

    public Operator(World world) {
        this.world = world;
    }

    /** Stops the shard's coordinators, and starts them with its log cut short, as from a backup or from nothing. */
    public void restore(int shard) {
        Raft group = world.groups.get(shard);
        StoredShard state = world.stored(shard);
        List<Machine> machines = world.stripe(world.stripes.stripeOf(shard));
        List<Machine> running =
                machines.stream().filter(machine -> !machine.nodes.isEmpty()).toList();
        running.forEach(Machine::kill);
        group.depose();
        int kept = world.clock.oneIn(3) ? 0 : world.clock.random.nextInt(group.log.size() + 1);
        state.rollBack(kept);
        group.rollBack(kept, Mending.doubt(state.committed().marks()));
        running.forEach(Machine::restart);
    }

    @Override
    public int shards() {
        return world.stripes.shards();
    }

    @Override
    public <A> A give(int shard, ShardOrder<A> order) throws IOException {
        interlude.play();
        return atLeader(world.groups.get(shard), term -> {
            Forget.Leader leader = new Forget.Leader() {
                @Override
                public void append(byte[] entry) throws IOException {
                    join(term, term.append(entry));
                }

                @Override
                public void shutOutOldHubs() {
                    onShardLoop(term, Shard::shutOutOldHubs);
                }
            };
            long stepBytes = world.clock.spread(1 << 10, 1 << 20);
            A answer = world.stored(shard)
                    .storeOf(term)
                    .forget(leader, world.calendar, stepBytes)
                    .carryOut(order);
            if (order instanceof ShardOrder.Resume) {
                onShardLoop(term, Shard::reconsider);
            }
            return answer;
        });
    }

    @Override
    public Forgetting.Epochs epochs() throws IOException {
        return askControl(Control::epochs);
    }

    @Override
    public void beginEpoch(long ticket) throws IOException {
        var _ = askControl(control -> control.beginEpoch(ticket));
    }

    /** Scripts have no salts, so a scenario that loses results has no first answers. */
    @Override
    public void dropWhatCameOfFirstAnswers() {}

    @Override
    public Optional<List<Key>> takeCensus(long ticket) throws IOException {
        CensusResult result = askControl(control -> control.takeCensus(ticket));
        return result.obstacle() == null ? Optional.of(result.names()) : Optional.empty();
    }

    @Override
    public boolean pauseToRetry(Duration triedInRealTime) {
        world.clock.pass(500 * MILLIS);
        return world.clock.now() < censusDeadline;
    }

    /** Returns once the entry is committed. */
    void append(int shard, byte[] entry) throws IOException {
        var _ = atLeader(world.groups.get(shard), term -> {
            join(term, term.append(entry));
            return true;
        });
    }

    private <A> A askControl(Function<Control, Optional<CompletableFuture<A>>> question) throws IOException {
        interlude.play();
        return atLeader(world.groups.getLast(), term -> {
            CompletableFuture<A> answer = CompletableFuture.supplyAsync(
                            () -> (Control) ((Trunks<?>) term.loop().endpoint()).role(), term.loop())
                    .thenCompose(control -> question.apply(control).orElseGet(CompletableFuture::new));
            join(term, answer);
            return answer.resultNow();
        });
    }

    private void onShardLoop(Raft.Term term, Consumer<Shard> action) {
        var done = CompletableFuture.runAsync(
                () -> action.accept(
                        (Shard) ((LaneCosts) ((LaneService) term.loop().endpoint()).role()).role()),
                term.loop());
        awaitIn(term, done);
        done.join();
    }

    private void join(Raft.Term term, CompletableFuture<?> future) throws IOException {
        awaitIn(term, future);
        if (future.isCompletedExceptionally() && future.exceptionNow() instanceof IOException refusal) {
            throw refusal;
        }
        future.join();
    }

    private void awaitIn(Raft.Term term, CompletableFuture<?> future) {
        world.await(LIMIT_NANOS, "A leader did not answer an order", () -> future.isDone() || !term.isCurrent());
        if (!term.isCurrent()) {
            throw new Deposed();
        }
    }

    /** Gives the order again to each new leader, until one has answered. */
    private <A> A atLeader(Raft group, Order<A> order) throws IOException {
        while (true) {
            world.await(
                    LIMIT_NANOS,
                    "No leader was elected",
                    () -> group.begunTerm().isPresent());
            try {
                return order.carryOut(group.begunTerm().orElseThrow());
            } catch (Deposed _) {
                // Any part of the order may have been carried out.
            }
        }
    }

    private interface Order<A> {
        A carryOut(Raft.Term term) throws IOException;
    }

    private static final class Deposed extends RuntimeException {
        private static final long serialVersionUID = 1;
    }
}
