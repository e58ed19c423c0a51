package dev.knotwork.faults.inject;

import dev.knotwork.cli.local.LocalNode;
import dev.knotwork.faults.check.Restarts.Loss;
import dev.knotwork.protocol.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Takes workers away from a cluster that has far more calls than it can run, and notes when. */
public final class LostCalls {
    private static final int SINGLE_KILLS = 3;
    private static final Duration BETWEEN_FREEZES = Duration.ofSeconds(5);

    /** Longer than P4 allows, so that neither a thaw nor a restart can stand in for reassignment. */
    private static final Duration HELD = Duration.ofSeconds(12);

    /** Long enough for every slot to be in a call. */
    private static final Duration SETTLE = Duration.ofSeconds(5);

    private final Nodes nodes;
    private final List<Loss> losses = new ArrayList<>();
    private final List<Loss> unhealed = new ArrayList<>();

    public LostCalls(Nodes nodes) {
        this.nodes = nodes;
    }

    public List<Loss> inject() throws IOException, InterruptedException {
        Thread.sleep(SETTLE);
        for (int i = 0; i < SINGLE_KILLS; i++) {
            kill("killed", nodes.running("worker").get(i), List.of());
        }

        Status status = nodes.target().status();
        Status.Worker listed = status.workers().getLast();
        List<LocalNode> above = named(listed.hub(), status.controlLeader());
        kill("killed with its hub and the control leader", named(listed.name()).getFirst(), above);

        List<LocalNode> frozen = nodes.running("worker").stream().skip(1).toList();
        for (LocalNode worker : frozen) {
            Thread.sleep(BETWEEN_FREEZES);
            note("frozen in turn", worker);
            nodes.signal("STOP", List.of(worker));
        }
        hold();
        nodes.signal("CONT", frozen);
        return losses;
    }

    private List<LocalNode> named(String... names) {
        return nodes.all().stream()
                .filter(node -> List.of(names).contains(node.name()))
                .toList();
    }

    private void kill(String how, LocalNode worker, List<LocalNode> others) throws IOException, InterruptedException {
        note(how, worker);
        nodes.end("KILL", Stream.concat(Stream.of(worker), others.stream()).toList());
        hold();
        nodes.restart();
        Thread.sleep(SETTLE);
    }

    private void note(String how, LocalNode worker) {
        String fault = worker.name() + " " + how;
        System.out.println(fault);
        unhealed.add(new Loss(fault, worker.process().orElseThrow().pid(), System.currentTimeMillis(), 0));
    }

    private void hold() throws InterruptedException {
        Thread.sleep(HELD);
        long now = System.currentTimeMillis();
        unhealed.forEach(loss -> losses.add(new Loss(loss.fault(), loss.pid(), loss.at(), now)));
        unhealed.clear();
    }
}
