package dev.knotwork.sim.cluster;

import static dev.knotwork.sim.net.Clock.SECONDS;

import dev.knotwork.protocol.Message;
import dev.knotwork.sim.net.Clock;
import dev.knotwork.sim.net.Network;
import dev.knotwork.sim.net.SimLink;
import dev.knotwork.sim.net.Violation;
import dev.knotwork.sim.program.Program;
import dev.knotwork.sim.program.Script;
import dev.knotwork.sim.program.Sum;
import dev.knotwork.store.forget.Forgetting;
import dev.knotwork.store.log.ResultBatch;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Recomputable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;

/** Old results that name content are on their way to a client that may be slow or paused, while they are forgotten. */
public final class SlowAnswers implements Program {
    private static final long LIMIT_NANOS = 600 * SECONDS;
    private static final int SMALL_BYTES = 100;

    /** The bit of a value's header which says that it ends with names, and their count. */
    private static final int NAMES = 0x08;

    private final Clock clock;
    private final List<Long> ids;
    private final int answerBytes;

    /** The clients of all seeds note the names that they hold in one JVM, so each seed has content of its own. */
    private final long salt;

    public SlowAnswers(Clock clock) {
        this.clock = clock;
        ids = LongStream.range(0, clock.spread(600, 900)).boxed().toList();
        answerBytes = clock.oneIn(2) ? SMALL_BYTES : 120_000;
        salt = clock.random.nextLong();
    }

    @Override
    public Script script(long id) {
        return new Script(List.of(), Script.Ending.RETURNS, false);
    }

    @Override
    public byte[] dress(byte[] outcome) {
        Key name = Key.ofContent(chunkOf(Sum.idOf(outcome)));
        return ByteBuffer.allocate(answerBytes)
                .put(outcome)
                .put(0, (byte) (outcome[0] | NAMES))
                .position(answerBytes - Key.BYTES - 1)
                .putLong(name.high())
                .putLong(name.low())
                .put((byte) 1)
                .array();
    }

    /** As {@link #play}, but every answer is on its way first. So no call may run, and no content may go. */
    public int playOnceAllAreSent(World world) throws IOException {
        Operator operator = new Operator(world);
        Client client = askForOldResults(world, operator);
        Set<Key> read = new HashSet<>();
        world.network.taps.add(new Network.Tap() {
            @Override
            public void sent(SimLink link, Message message) {
                read.addAll(AnswerNames.namesIn(message));
            }
        });
        client.machine.bytesPerSecond = clock.spread(4_000_000, 20_000_000);
        world.await(LIMIT_NANOS, "P4: not every call was answered", () -> read.size() == ids.size());

        int behind = ids.size() - client.outcomes.size();
        forget(operator);
        world.finish(LIMIT_NANOS);
        checkContent(world, operator, Set.of());
        return behind;
    }

    /** Returns how many answers had yet to arrive when the forgetting began. */
    public int play(World world) throws IOException {
        Operator operator = new Operator(world);
        Client client = askForOldResults(world, operator);
        AnswerNames names = new AnswerNames(world);
        world.network.taps.add(names);
        world.oracle.allowReruns();
        client.machine.bytesPerSecond = clock.oneIn(3) ? 0 : clock.spread(4_000_000, 20_000_000);
        int moment = 1 + clock.random.nextInt(ids.size());
        if (answerBytes == SMALL_BYTES) {
            // Old results are then still reaching a worker when the census does.
            clock.pick(world.workerMachines).bytesPerSecond = clock.spread(20_000, 500_000);
        }
        world.await(LIMIT_NANOS, "P4: too few calls were answered", () -> names.answered.size() >= moment);

        int behind = names.answered.size() - client.outcomes.size();
        forget(operator);
        world.finish(LIMIT_NANOS);
        if (clock.oneIn(2)) {
            client.node.pause();
            clock.after(clock.spread(5 * SECONDS, 14 * SECONDS), client.node::resume);
            forget(operator);
            world.await(LIMIT_NANOS, "The client stays paused", () -> !client.node.isPaused());
            client.add(ids.getFirst());
            world.finish(LIMIT_NANOS);
            Violation.unless(
                    client.outcomes.size() > ids.size(), () -> "P2: a client was shut out after a short pause");
        }
        checkContent(world, operator, names.madeAgain);
        return behind;
    }

    private Client askForOldResults(World world, Operator operator) throws IOException {
        for (long id : ids) {
            save(world, operator, Key.ofContent(chunkOf(id)), chunkOf(id));
            save(world, operator, Program.keyOf(id), Recomputable.marked(dress(new Sum(id, script(id)).outcome(0))));
        }
        clock.pass(10 * SECONDS);
        return world.submit(ids);
    }

    private void checkContent(World world, Operator operator, Set<Key> madeAgain) {
        for (long id : ids) {
            Key name = Key.ofContent(chunkOf(id));
            Violation.unless(
                    madeAgain.contains(name)
                            || world.stored(name.shard(operator.shards()))
                                            .committed()
                                            .content(name)
                                    != null,
                    () -> "P2: the answer to call " + id + " names content that is gone");
        }
    }

    private void forget(Operator operator) throws IOException {
        operator.censusDeadline = clock.now() + 60 * SECONDS;
        Forgetting.Outcome outcome =
                Forgetting.run(operator, Duration.ZERO, Forgetting.FirstAnswers.KEEP, clock.random);
        Violation.unless(outcome.swept(), () -> "No census succeeds, though nothing is wrong");
    }

    private byte[] chunkOf(long id) {
        return ByteBuffer.allocate(1000).putLong(id).putLong(salt).array();
    }

    private static void save(World world, Operator operator, Key key, byte[] value) throws IOException {
        ResultBatch batch = new ResultBatch();
        batch.add(key, value);
        operator.append(key.shard(operator.shards()), batch.finish(world.calendar.millis()));
    }
}
