package dev.knotwork.coordinator;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage;
import dev.knotwork.protocol.NodeMessage.Poll;
import dev.knotwork.protocol.NodeMessage.Polled;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Uplink;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.protocol.WorkMessage.Demand;
import dev.knotwork.protocol.WorkMessage.Give;
import dev.knotwork.protocol.WorkMessage.Runs;
import dev.knotwork.protocol.WorkMessage.Tasks;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/**
 * A one-slot worker that trades like a real one, without keys. A call takes a fixed time, and its first argument byte
 * says how many levels of calls it then makes, {@code fanOut} at each.
 */
final class TreeWorker implements Endpoint {
    private static final int AHEAD = 2;

    private final Loop loop;
    private final Uplink uplink;
    private final int fanOut;
    private final long callNanos;
    private final ArrayDeque<Task> queue = new ArrayDeque<>();
    private Task running;
    private long busyUntil;
    private long received;
    private boolean open;
    private Demand told;

    int executions;
    int links;

    TreeWorker(Loop loop, int number, List<Address> seeds, int fanOut, long callNanos) {
        this.loop = loop;
        this.uplink = new Uplink(loop, new Hello(Hello.Role.WORKER, "w" + number, Hello.HUB), seeds, number * 7919L);
        this.fanOut = fanOut;
        this.callNanos = callNanos;
    }

    boolean isBusy() {
        return loop.now() < busyUntil;
    }

    @Override
    public void opened(Link link) {
        uplink.opened();
        links++;
        received = 0;
        open = false;
        told = null;
    }

    @Override
    public void received(Link link, Message message) {
        switch (message) {
            case Runs runs -> open = !runs.runs().isEmpty();
            case Tasks tasks -> {
                received += tasks.tasks().size();
                tasks.tasks().forEach(queue::addFirst);
                told = null;
            }
            case Give give -> {
                List<Task> given = Stream.generate(queue::pollFirst)
                        .limit(Math.min(give.count(), queue.size()))
                        .toList();
                uplink.send(new Tasks(Scenario.RUN, given), 0);
                told = null;
            }
            case Poll poll -> uplink.send(new Polled(poll.id()), 0);
            case NodeMessage node -> uplink.received(link, node);
            default -> {}
        }
    }

    @Override
    public void closed(Link link, String reason) {
        uplink.closed();
    }

    @Override
    public long tick(long now) {
        if (running != null && now >= busyUntil) {
            finish(running);
            running = null;
        }
        if (running == null && !queue.isEmpty()) {
            running = queue.removeLast();
            busyUntil = now + callNanos;
        }
        int want = Math.max(0, AHEAD - queue.size());
        Demand demand = new Demand(Scenario.RUN, want, queue.size(), running == null, received);
        if (open && !demand.equals(told)) {
            told = demand;
            uplink.send(demand, 0);
        }
        return Math.min(uplink.tick(now), running == null ? Long.MAX_VALUE : busyUntil);
    }

    private void finish(Task task) {
        executions++;
        int levels = task.arguments()[0];
        for (int i = 0; levels > 0 && i < fanOut; i++) {
            queue.addLast(new Task(task.bundle(), "f", new byte[] {(byte) (levels - 1)}, task.depth() + 1, null));
        }
        if (task.ticket() != null) {
            uplink.send(new Answer(Scenario.RUN, task.ticket(), new byte[1]), 0);
        }
    }
}
