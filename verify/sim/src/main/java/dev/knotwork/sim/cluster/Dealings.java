package dev.knotwork.sim.cluster;

import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.sim.net.Machine;
import dev.knotwork.sim.net.Network;
import dev.knotwork.sim.net.Node;
import dev.knotwork.sim.net.SimLink;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Follows what each worker has told its hub and been dealt by it, and the same for each hub and the control leader. A
 * Demand is sent only on a change, and a dealt call is not asked about again. So whatever is amiss at rest would stay so,
 * and a run's next call could wait for ever.
 */
final class Dealings implements Network.Tap {
    /** One node's part in one run, as the node above has heard it. */
    private static final class Position {
        final Set<Ticket> dealt = new HashSet<>();
        int want;
        int spare;
        boolean owesTasks;

        Stream<String> faults(boolean hasSlots) {
            return Stream.of(
                            hasSlots && want <= 0 ? "asks for no calls" : "",
                            spare > 0 ? "offers calls" : "",
                            owesTasks ? "has not answered a Give" : "",
                            dealt.isEmpty() ? "" : "has not answered " + dealt.size() + " dealt calls")
                    .filter(fault -> !fault.isEmpty());
        }
    }

    /** The link on which a node last heard of the open runs, other than from a deposed leader. */
    private record Uplink(SimLink link, long term, List<WorkMessage.OpenRun> runs) {}

    private final World world;
    private final Map<Node, Uplink> uplinks = new LinkedHashMap<>();
    private final Map<SimLink, Map<Long, Position>> positions = new HashMap<>();
    private final Map<SimLink, Long> terms = new HashMap<>();

    /** For each hub's machine and each run that it has heard of, whether a leader's list has since left that out. */
    private final Map<Machine, Map<Long, Boolean>> wasOmitted = new HashMap<>();

    Dealings(World world) {
        this.world = world;
    }

    /** What is amiss, if no call is under way. */
    Stream<String> leftovers() {
        uplinks.values().removeIf(up -> !up.link.isOpen() || !up.link.node.isAlive());
        Set<Machine> withSlots = uplinks.values().stream()
                .filter(up -> world.workers.containsKey(up.link.node) && !world.setAside.includes(up.link))
                .flatMap(up -> Stream.of(up.link.node.machine, up.link.remote))
                .collect(Collectors.toSet());
        return uplinks.values().stream()
                .flatMap(up -> up.runs.stream()
                        .map(run -> position(up.link, run.run()))
                        .flatMap(position -> position.faults(withSlots.contains(up.link.node.machine)))
                        .map(fault -> up.link + " " + fault));
    }

    @Override
    public void received(SimLink link, Message message) {
        switch (message) {
            case WorkMessage.Runs open -> listed(link, open.runs());
            case NodeMessage.Leading leading
            when leading.term() > terms.getOrDefault(link, 0L) -> {
                terms.put(link, leading.term());
                positions.remove(link);
            }
            // The hub has taken back what it dealt, and the worker withholds the failures among those.
            case NodeMessage.Copies news
            when news.first() ->
                positions.getOrDefault(link, Map.of()).values().forEach(position -> position.dealt.clear());
            case WorkMessage.Give give -> position(link, give.run()).owesTasks = true;
            case WorkMessage.Tasks tasks -> {
                Position position = position(link, tasks.run());
                position.want -= Task.count(tasks.tasks());
                tickets(tasks.tasks()).forEach(position.dealt::add);
            }
            default -> {}
        }
    }

    @Override
    public void sent(SimLink link, Message message) {
        switch (message) {
            case WorkMessage.Demand demand -> {
                Position position = position(link, demand.run());
                position.want = demand.want();
                position.spare = demand.spare();
            }
            case WorkMessage.Tasks tasks -> {
                Position position = position(link, tasks.run());
                position.owesTasks = false;
                tickets(tasks.tasks()).forEach(position.dealt::remove);
            }
            case WorkMessage.FailedHere failed ->
                tickets(failed.task()).forEach(position(link, failed.run()).dealt::remove);
            case WorkMessage.Answer answer -> position(link, answer.run()).dealt.remove(answer.ticket());
            case WorkMessage.Answers block -> block.answers().forEach(answer -> sent(link, answer));
            default -> {}
        }
    }

    private void listed(SimLink link, List<WorkMessage.OpenRun> runs) {
        uplinks.merge(
                link.node,
                new Uplink(link, terms.getOrDefault(link, 0L), runs),
                (known, heard) -> heard.term < known.term ? known : heard);
        Set<Long> open = runs.stream().map(WorkMessage.OpenRun::run).collect(Collectors.toSet());
        Machine hub = world.workers.containsKey(link.node) ? link.remote : link.node.machine;
        Map<Long, Boolean> heard = wasOmitted.computeIfAbsent(hub, _ -> new HashMap<>());
        if (world.workers.containsKey(link.node)) {
            // A deposed leader may omit a run that the next lists again. The hub and the worker have both dropped its
            // calls by then. An omission of the hub's own excuses nothing.
            positions.getOrDefault(link, Map.of()).forEach((run, position) -> {
                if (!open.contains(run) && heard.getOrDefault(run, false)) {
                    position.dealt.clear();
                }
            });
        } else {
            heard.replaceAll((run, before) -> before || !open.contains(run));
            open.forEach(run -> heard.putIfAbsent(run, false));
        }
    }

    private Position position(SimLink link, long run) {
        return positions.computeIfAbsent(link, _ -> new HashMap<>()).computeIfAbsent(run, _ -> new Position());
    }

    private static Stream<Ticket> tickets(List<Task> tasks) {
        return Task.singles(tasks).stream().map(Task::ticket).filter(Objects::nonNull);
    }
}
