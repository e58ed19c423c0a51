package dev.knotwork.sim.cluster;

import static dev.knotwork.sim.net.Clock.MILLIS;
import static dev.knotwork.sim.net.Clock.SECONDS;

import dev.knotwork.BusyException;
import dev.knotwork.KnotworkException;
import dev.knotwork.client.RunEndpoint;
import dev.knotwork.client.TopLevelCall;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.RunMessage;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.sim.net.Machine;
import dev.knotwork.sim.net.Network;
import dev.knotwork.sim.net.Node;
import dev.knotwork.sim.net.SimLink;
import dev.knotwork.sim.net.Violation;
import dev.knotwork.sim.program.Program;
import dev.knotwork.values.call.Arguments;
import dev.knotwork.values.call.Outcomes;
import dev.knotwork.values.call.Received;
import dev.knotwork.values.call.Signature;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An analyst: makes some top-level calls through the real {@link RunEndpoint}, and repeats any that is turned away. */
public final class Client implements Network.Tap {
    private static final long LOOK_NANOS = 5 * MILLIS;

    final Machine machine;
    public final long startedAt;

    /** The outcomes so far, in the order of the calls. */
    public final List<byte[]> outcomes = new ArrayList<>();

    private final World world;
    final Node node;
    private final long run;
    private final RunEndpoint endpoint;
    private final ClientCensus census = new ClientCensus();
    private final ArrayDeque<TopLevelCall> calls = new ArrayDeque<>();
    private final Map<Long, List<Task>> jobs = new HashMap<>();

    /** The calls that the cluster has promised to finish, less those that are known to have. */
    private final Set<Long> accepted = new LinkedHashSet<>();

    private final ArrayDeque<Long> unsent;
    private final boolean paced;
    private long allowed = 256;
    private long unanswered;
    private boolean cancelling;

    Client(World world, List<Long> ids, boolean paced) {
        this.world = world;
        machine = world.network.add("client-" + world.clients.size());
        node = new Node(world.network, machine, machine.name);
        node.censor = census::censor;
        startedAt = world.clock.now();
        run = world.clock.random.nextLong();
        RunMessage.Open open = new RunMessage.Open(run, "simulated", machine.name);
        endpoint = node.start(Hello.HUB, loop -> new RunEndpoint(loop, world.seeds(), open, _ -> {}));
        unsent = new ArrayDeque<>(ids);
        this.paced = paced;
        look();
    }

    /** Whether it has all its answers, or has died. */
    boolean isDone() {
        return (calls.isEmpty() && unsent.isEmpty()) || !node.isAlive();
    }

    /** An accepted call that should have a saved result by now, and has not. */
    Optional<String> leftovers() {
        accepted.removeIf(id -> cancelling || world.oracle.isSaved(id) || world.oracle.mayFail(id));
        return accepted.stream().findFirst().map(id -> "call " + id + " of " + node + " was accepted and is not saved");
    }

    /** Asks for the run to be cancelled, again and again until it is. */
    public void cancel() {
        world.oracle.allowReruns();
        cancelling = true;
        node.links().stream().filter(SimLink::isOpen).forEach(link -> link.send(new RunMessage.Cancel(run), 0));
        if (!isDone()) {
            node.after(SECONDS, this::cancel);
        }
    }

    /** How many of its calls have answers, in any order. */
    public int answered() {
        return outcomes.size()
                + (int) calls.stream().filter(TopLevelCall::isDone).count();
    }

    /** Makes one more call. */
    public void add(long id) {
        boolean looking = !calls.isEmpty();
        unsent.add(id);
        if (!looking) {
            look();
        }
    }

    private void submit(long id) {
        TopLevelCall call = new TopLevelCall(Program.FUNCTION, "f", new Untyped(), new Object[] {id});
        calls.add(call);
        endpoint.submit(call);
    }

    private void look() {
        for (int left = calls.size(); left > 0 && calls.element().isDone(); left--) {
            TopLevelCall call = calls.remove();
            long id = Program.idOf(call.arguments());
            try {
                outcomes.add((byte[]) Objects.requireNonNull(call.result()));
                world.oracle.answered(id, outcomes.getLast());
            } catch (BusyException busy) {
                submit(id);
            } catch (KnotworkException e) {
                // A client that has missed an epoch is told so, and can make no more calls.
                boolean outdated =
                        world.forgets && String.valueOf(e.getMessage()).contains("Connect again");
                if (!cancelling && !outdated) {
                    Violation.unless(
                            String.valueOf(e.getMessage()).contains("safe to repeat"),
                            () -> "P4: call " + id + " was dropped: " + e.getMessage());
                    submit(id);
                }
            }
        }
        if (!paced || unanswered <= allowed * 7 / 8) {
            for (; !unsent.isEmpty() && (!paced || unanswered < allowed); unanswered++) {
                submit(unsent.remove());
            }
        }
        if (!calls.isEmpty()) {
            node.after(LOOK_NANOS, this::look);
        }
    }

    @Override
    public void sent(SimLink link, Message message) {
        if (link.node == node && message instanceof RunMessage.Submit submit) {
            jobs.put(submit.job(), Task.singles(submit.tasks()));
        } else if (message instanceof RunMessage.Allowance allowance && allowance.run() == run) {
            allowed = allowance.calls() / 2;
        } else if (message instanceof RunMessage.Accepted job && job.run() == run) {
            jobs.getOrDefault(job.job(), List.of()).forEach(task -> accepted.add(Program.idOf(task.arguments())));
        }
    }

    @Override
    public void received(SimLink link, Message message) {
        if (link.node != node) {
            return;
        }
        census.received(message);
        if (message instanceof WorkMessage.Answer) {
            unanswered--;
        } else if (message instanceof WorkMessage.Answers block) {
            unanswered -= block.answers().size();
        }
    }

    /** Leaves outcomes as bytes. */
    private static final class Untyped implements Signature {
        @Override
        public Arguments pass(@Nullable Object[] arguments) {
            return new Arguments(Program.arguments((Long) Objects.requireNonNull(arguments[0])));
        }

        @Override
        public Received receive(byte[] arguments) {
            throw new UnsupportedOperationException("A client runs no bodies");
        }

        @Override
        public String describeArguments(byte[] arguments) {
            return String.valueOf(Program.idOf(arguments));
        }

        @Override
        public byte[] encodeResult(@Nullable Object result) {
            return (byte[]) Objects.requireNonNull(result);
        }

        @Override
        public byte[] encodeThrown(Throwable thrown, String call) {
            return Outcomes.failure(thrown.toString());
        }

        @Override
        public Object decodeOutcome(byte[] outcome, @Nullable Arguments passed) {
            return outcome;
        }

        @Override
        public boolean isShareable(@Nullable Object result) {
            return false;
        }
    }
}
