package dev.knotwork.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.NodeMessage.Report;
import dev.knotwork.protocol.NodeMessage.Vitals;
import dev.knotwork.protocol.RunMessage.Open;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.protocol.WorkMessage.Demand;
import dev.knotwork.protocol.WorkMessage.OpenRun;
import dev.knotwork.protocol.WorkMessage.Running;
import dev.knotwork.protocol.WorkMessage.Runs;
import dev.knotwork.protocol.WorkMessage.Scatter;
import dev.knotwork.protocol.WorkMessage.Tasks;
import dev.knotwork.values.call.Outcomes;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A fleet whose workers have different JDKs. */
class JdkScenarioTest extends Scenario {
    private static final String OLD = "Acme 25.0.1+8";
    private static final String NEW = "Acme 25.0.3+9";
    private static final long OTHER_RUN = RUN + 1;

    private int started;

    @Test
    void aWorkerHearsOnlyOfTheRunsOfItsJdk() {
        startHubs(1);
        Probe early = worker(0, OLD);
        client(RUN, OLD);
        client(OTHER_RUN, NEW);
        Probe late = worker(0, NEW);

        assertThat(runsOf(early)).containsExactly(RUN);
        assertThat(runsOf(late)).containsExactly(OTHER_RUN);
    }

    @Test
    void scatteredCallsAndALostWorkersGoOnlyToTheCallersJdk() {
        startHubs(2);
        List<Probe> others = List.of(worker(0, OLD), worker(1, OLD));
        Probe suited = worker(0, NEW);
        client(RUN, NEW);
        network.run(1100);
        List<Task> calls = IntStream.range(0, 50)
                .mapToObj(i -> new Task(KEY, "f", new byte[] {(byte) i}, 1, null))
                .toList();

        say(suited, new Scatter(RUN, calls), new Running(RUN, 99, true, calls));
        network.run(300);

        assertThat(suited.take(Scatter.class)).flatMap(Scatter::tasks).hasSize(100);
        assertThat(others).allMatch(other -> other.take(Scatter.class).isEmpty());
    }

    @Test
    void lostTopLevelCallsAreNotSentToAHubWithoutTheJdk() {
        startHubs(2);
        worker(1, OLD);
        Probe lost = worker(0, NEW);
        Probe busy = worker(0, NEW);
        say(client(RUN, NEW), job(RUN, 1, 8, false));
        say(lost, new Demand(RUN, 8, 0, true, 0));
        say(busy, new Demand(RUN, 0, 0, false, 0));
        network.run(1100);

        Set<String> links = new HashSet<>();
        network.tap = (link, message) -> {
            if (message instanceof Tasks) {
                links.add(link.hello().name());
            }
        };
        lost.link.close();
        network.run(1000);

        assertThat(links).contains("h0").doesNotContain("h1");

        assertThat(busy.take(Tasks.class)).map(some -> some.tasks().size()).containsExactly(8);
    }

    @Test
    void callsFailWithWhatToInstallIfNoWorkerHasTheJdk() {
        startHubs(1);
        Probe client = client(RUN, NEW);
        say(client, job(RUN, 1, 3, false));
        network.run(90_000);
        assertThat(client.take(Answer.class)).as("with no worker at all").isEmpty();

        worker(0, OLD);
        network.run(7000);

        assertThat(client.take(Answer.class)).hasSize(3).allSatisfy(answer -> {
            assertThat(Outcomes.isFailure(answer.outcome())).isTrue();
            assertThat(new String(answer.outcome(), UTF_8)).contains("Install", NEW, OLD);
        });
    }

    @Test
    void callsWaitAMinuteForAWorkerThatMayBeRestarting() {
        startHubs(1);
        worker(0, OLD);
        worker(0, NEW).link.close();
        Probe client = client(RUN, NEW);
        say(client, job(RUN, 1, 1, false));

        network.run(55_000);
        assertThat(client.take(Answer.class)).isEmpty();
        network.run(10_000);
        assertThat(client.take(Answer.class)).hasSize(1);
    }

    @Test
    void aNewLeaderKnowsTheJdksOfADetachedRunAndOfARestartingWorker() {
        startHubs(1);
        Probe other = worker(0, OLD);
        worker(0, NEW).link.close();
        Probe client = client(RUN, NEW);
        say(client, job(RUN, 1, 1, false));
        say(client, goodbye(RUN));
        client.link.close();
        network.run(1000);

        elect(1);
        network.run(30_000);
        Probe back = worker(0, NEW);
        say(back, new Demand(RUN, 1, 0, true, 0));

        assertThat(runsOf(other)).isEmpty();
        assertThat(back.take(Tasks.class)).flatMap(Tasks::tasks).hasSize(1);
    }

    private Probe worker(int hub, String jdk) {
        Hello hello = new Hello(Hello.Role.WORKER, "w" + ++started, Hello.HUB, jdk);
        Probe worker = (Probe) network.start(loop -> new Probe(loop, hub(hub), hello)).endpoint;
        network.run(2);
        say(worker, new Report(hello.name(), started, 4, 0, 0, 0, Vitals.NONE, List.of()));
        network.run(300);
        return worker;
    }

    private Probe client(long run, String jdk) {
        Probe client = client(0);
        say(client, new Open(run, "model", "ann", jdk));
        return client;
    }

    private static List<Long> runsOf(Probe worker) {
        return worker.take(Runs.class).getLast().runs().stream()
                .map(OpenRun::run)
                .toList();
    }
}
