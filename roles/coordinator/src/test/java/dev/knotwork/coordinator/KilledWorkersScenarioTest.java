package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.KeyMessage.Claim;
import dev.knotwork.protocol.KeyMessage.Granted;
import dev.knotwork.protocol.NodeMessage.LongestCall;
import dev.knotwork.protocol.NodeMessage.Report;
import dev.knotwork.protocol.NodeMessage.Vitals;
import dev.knotwork.protocol.Pulse;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage.Demand;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One call loses worker after worker. Each test is run for a claim, and for a client's lambda. */
class KilledWorkersScenarioTest extends Scenario {
    private final List<Probe> workers = new ArrayList<>();
    private final List<Report> reports = new ArrayList<>();
    private Function<Probe, Stream<CrashCount>> given;
    private Probe holder;
    private CrashCount count;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void workersThatStayAwayWereKilledAndMakeNoSuspect(boolean lambda) {
        begin(lambda);
        for (int kills = 0; kills < 7; kills++) {
            endHolder();
            pass(11_000);
        }

        assertThat(count).isSameAs(CrashCount.afterPauses(4 + 6));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void workersThatComeBackHaveCrashedHoweverSlowly(boolean lambda) {
        begin(lambda);
        for (int crashes = 0; crashes < 4; crashes++) {
            endHolder();
            pass(3000);
            join(true);
            pass(8000);
        }

        assertThat(count).isSameAs(CrashCount.OVER_LIMIT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aCallThatEndsEachWorkerAtOnceIsCaughtAsSoonAmongKills(boolean lambda) {
        begin(lambda);
        endHolder();
        pass(11_000);
        for (int crashes = 0; crashes < 4; crashes++) {
            endHolder();
        }

        assertThat(count).isSameAs(CrashCount.OVER_LIMIT);
    }

    private void begin(boolean lambda) {
        startHubs(1);
        while (workers.size() < 16) {
            join(false);
        }
        Probe client = client(0, RUN);
        pass(1000);
        workers.forEach(worker -> say(worker, lambda ? new Demand(RUN, 1, 0, true, 0) : new Claim(KEY)));
        if (lambda) {
            say(client, job(RUN, 0, 1, false));
        }
        given = worker -> lambda
                ? worker.takeTasks().stream().map(Task::crashes)
                : worker.take(Granted.class).stream().map(Granted::crashes);
        findHolder();
    }

    private void join(boolean restarted) {
        Vitals vitals = new Vitals(0, 0, LongestCall.NONE, Pulse.SOUND, List.of(), restarted, 0);
        reports.add(new Report("w" + workers.size(), workers.size(), 1, 0, 0, 0, vitals, List.of()));
        workers.add(worker(0));
    }

    private void endHolder() {
        reports.set(workers.indexOf(holder), null);
        holder.link.close();
        findHolder();
    }

    private void findHolder() {
        network.run(300);
        holder = null;
        for (Probe worker : workers) {
            given.apply(worker).forEach(crashes -> {
                holder = worker;
                count = crashes;
            });
        }
        assertThat(holder).isNotNull();
    }

    private void pass(int millis) {
        for (int passed = 0; passed < millis; passed += 500) {
            for (int i = 0; i < workers.size(); i++) {
                if (reports.get(i) != null) {
                    workers.get(i).send(reports.get(i));
                }
            }
            network.run(500);
        }
    }
}
