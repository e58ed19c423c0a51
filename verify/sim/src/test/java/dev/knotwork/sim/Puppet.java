package dev.knotwork.sim;

import static dev.knotwork.sim.net.Clock.MILLIS;

import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.sim.cluster.Shape;
import dev.knotwork.sim.cluster.World;
import dev.knotwork.sim.net.Clock;
import dev.knotwork.sim.net.Machine;
import dev.knotwork.sim.net.Node;
import dev.knotwork.sim.net.SimLoop;
import dev.knotwork.sim.program.Program;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One real worker, and a hub that the test plays. */
final class Puppet implements Endpoint {
    static final long RUN = 7;

    final World world;

    /** Whether it answers every claim with Wait. */
    boolean saysWait;

    /** What the worker and its trial process have sent, by their names. */
    private final Map<String, List<Message>> heard = new HashMap<>();

    private final Map<String, Link> links = new HashMap<>();
    private final List<SimLoop> loops = new ArrayList<>();

    Puppet(Program program) {
        this(Shape.of(1), program);
    }

    Puppet(Shape shape, Program program) {
        world = new World(new Clock(1), shape, program);
        for (Machine machine : world.coordinators) {
            machine.boot = () -> new Node(world.network, machine, machine.name).start(Hello.HUB, loop -> {
                loops.add(loop);
                return this;
            });
        }
        world.boot();
    }

    static Message task(long... ids) {
        return new WorkMessage.Tasks(
                RUN,
                Arrays.stream(ids)
                        .mapToObj(id -> new Task(Program.FUNCTION, "f", Program.arguments(id), 0, null))
                        .toList());
    }

    /** Sends messages to a process, and lets 10 ms pass. Returns all that it sends until it is next told something. */
    List<Message> tell(String process, Message... messages) {
        List<Message> replies = new ArrayList<>();
        heard.put(process, replies);
        Arrays.stream(messages).forEach(message -> links.get(process).send(message, 0));
        loops.forEach(loop -> loop.execute(() -> {}));
        world.clock.pass(10 * MILLIS);
        return replies;
    }

    /** Ends a process's link, and returns all that it sends from then on. */
    List<Message> hangUp(String process) {
        List<Message> later = tell(process);
        links.get(process).close();
        loops.forEach(loop -> loop.execute(() -> {}));
        later.clear();
        return later;
    }

    @Override
    public void opened(Link link) {
        links.put(link.hello().name(), link);
        link.send(new WorkMessage.Runs(List.of(new WorkMessage.OpenRun(RUN, false))), 0);
    }

    @Override
    public void received(Link link, Message message) {
        heard.computeIfAbsent(link.hello().name(), _ -> new ArrayList<>()).add(message);
        if (saysWait && message instanceof KeyMessage.Claim claim) {
            link.send(new KeyMessage.Wait(claim.key()), 0);
        }
    }

    @Override
    public void closed(Link link, String reason) {}

    @Override
    public long tick(long now) {
        return Long.MAX_VALUE;
    }
}
