package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.AuditEvent;
import dev.knotwork.protocol.Caller;
import dev.knotwork.protocol.DayUsage;
import dev.knotwork.protocol.NodeMessage;
import dev.knotwork.protocol.NodeMessage.Report;
import dev.knotwork.protocol.NodeMessage.Usage;
import dev.knotwork.protocol.NodeMessage.Want;
import dev.knotwork.protocol.RunMessage;
import dev.knotwork.protocol.RunMessage.Accepted;
import dev.knotwork.protocol.RunMessage.Open;
import dev.knotwork.protocol.RunMessage.Refused;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.protocol.WorkMessage.Demand;
import dev.knotwork.protocol.WorkMessage.Runs;
import dev.knotwork.protocol.WorkMessage.Share;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SharesScenarioTest extends Scenario {
    private static final long NIGHT = 1;

    private Probe night;

    @BeforeEach
    void openNight() {
        startHubs(1);
        night = client(0);
        say(night, new Open(NIGHT, "model", "night"));
        assertThat(ask("share", "night", "8").ok()).isTrue();
    }

    @Test
    void aWeightReachesWorkersAndOutlastsASnapshot() throws IOException {
        say(night, job(NIGHT, 0, 1, false));
        restartFromSnapshot();
        assertThat(shareAt(worker(0), NIGHT)).isEqualTo(new Share("night", 8));
        assertThat(query(AuditEvent[].class, "audit", "0"))
                .extracting(AuditEvent::subject)
                .containsExactly("night 8");
    }

    @Test
    void aWeightIsListedOnlyOnceItIsDurable() {
        Probe operator = as(Caller.operator("olga"), 0);
        say(
                operator,
                new NodeMessage.Query(1, "share", List.of("Ann Smith", "5")),
                new NodeMessage.Query(2, "shares", List.of()));
        assertThat(operator.take(NodeMessage.Reply.class))
                .extracting(reply -> reply.id() + " " + reply.text().contains("Ann Smith"))
                .containsExactly("2 false", "1 true");
    }

    @Test
    void badWeightsAndUsersOrdersAreRefused() {
        for (String weight : List.of("", "0", "-1", "NaN", "Infinity", "1e3", "2f", "1000001", "0.0001")) {
            assertThat(ask("share", "ann", weight).text()).contains("A weight is a number");
        }
        assertThat(ask("share", "a\nb", "1").text()).contains("no user's name");
        assertThat(ask(new Caller(Caller.Kind.USER, "ann", "1"), "share", "ann", "9")
                        .text())
                .contains("Only an operator");
    }

    @Test
    void onlyTheUserWhoIsOverTheirShareIsRefused() {
        Probe ann = client(0);
        for (long run = 100; run < 130; run++) {
            say(ann, new Open(run, "model", "ann"), job(run, 0, 1000, false));
        }
        assertThat(ann.take(Refused.class)).isNotEmpty();
        say(night, job(NIGHT, 0, 200, false), job(NIGHT, 1, 200, false));
        assertThat(night.take(Accepted.class)).hasSize(2);
    }

    @Test
    void oneUsersOpenRunsKeepNobodyElseOut() {
        Probe ann = client(0);
        for (long run = 100; run <= 2200; run++) {
            ann.send(new Open(run, "model", "ann"));
        }
        say(ann, job(2200, 0, 1, false));
        assertThat(ann.take(Refused.class)).hasSize(1);
        say(night, new Open(2, "model", "night"), job(2, 0, 1, false));
        assertThat(night.take(Accepted.class)).hasSize(1);
    }

    @Test
    void usageIsCountedOnceAcrossLeaders() throws IOException {
        say(worker(0), report(1, List.of(new Usage(NIGHT, "f", 1, 1, 500, 10))), new RunMessage.Stored(NIGHT, 1000));
        network.run(2500);
        restartFromSnapshot();
        say(worker(0), report(1, List.of(new Usage(NIGHT, "f", 2, 2, 700, 30))));
        network.run(2500);
        List<DayUsage> days = List.of(query(DayUsage[].class, "usage", ""));
        assertThat(days.stream().reduce(DayUsage::plus))
                .contains(new DayUsage(days.getFirst().day(), "night", 700, 1030));
    }

    @Test
    void aRunThatHoldsUpTheNightBorrowsItsShareForAWhile() {
        Probe worker = bothAtWork();
        say(worker, new WorkMessage.Awaited(RUN, List.of(KEY)), new WorkMessage.Awaited(NIGHT, List.of(KEY)));
        assertThat(worker.take(WorkMessage.Awaited.class))
                .extracting(WorkMessage.Awaited::run)
                .containsExactly(NIGHT);
        say(worker, new WorkMessage.HeldUp(NIGHT, RUN));
        assertThat(shareAt(worker, RUN).user()).isEqualTo("night");
        network.run(4500);
        assertThat(shareAt(worker, RUN).user()).isEqualTo("ann");
    }

    @Test
    void aUserWhoseWorkIsOnHalfOfTheSlotsCountsDoubleThere() {
        Probe worker = bothAtWork();
        say(worker, report(1, List.of(), new Want(NIGHT, 9, 1), new Want(RUN, 1, 1)));
        say(worker(0), report(2, List.of(), new Want(NIGHT, 9, 1)));
        network.run(2500);
        assertThat(shareAt(worker, RUN)).isEqualTo(new Share("ann", 2));
    }

    @Test
    void theSlotsWantedCoverUndealtAndNestedCalls() throws IOException {
        assertThat(slotsWanted()).isZero();
        say(night, new RunMessage.Expect(NIGHT, 2000), job(NIGHT, 0, 100, false));
        assertThat(slotsWanted()).isEqualTo(2000);
        say(worker(0), report(1, List.of(), new Want(NIGHT, 5, 1000)));
        assertThat(slotsWanted()).isEqualTo(2_000_005);
        ask("cancel", "1");
        assertThat(slotsWanted()).isZero();
    }

    @Test
    void duplicatesWantNoSlots() throws IOException {
        say(night, job(NIGHT, 0, 100, false));
        Probe worker = worker(0);
        say(worker, new Demand(NIGHT, 10, 0, true, 0));
        worker.takeTasks().forEach(task -> say(worker, new Answer(NIGHT, task.ticket(), new byte[1])));
        Want want = new Want(NIGHT, 5, 1000);

        say(worker, report(1, List.of(new Usage(NIGHT, "f", 500, 500, 0, 0)), want));
        assertThat(slotsWanted()).isEqualTo(90_005);
        say(worker, report(1, List.of(new Usage(NIGHT, "f", 10_000, 500, 0, 0)), want));
        assertThat(slotsWanted()).isEqualTo(90 * 50);
    }

    private long slotsWanted() throws IOException {
        return query(Status.class, "status").slotsWanted();
    }

    private Probe bothAtWork() {
        say(night, job(NIGHT, 0, 1, false));
        say(client(0, RUN), job(RUN, 0, 1, false));
        network.run(1100);
        return worker(0);
    }

    private static Report report(long worker, List<Usage> usage, Want... wants) {
        return new Report("w" + worker, worker, 4, 0, 0, 0, NodeMessage.Vitals.NONE, usage, List.of(wants));
    }

    private static Share shareAt(Probe worker, long run) {
        return worker.take(Runs.class).getLast().runs().stream()
                .filter(open -> open.run() == run)
                .findAny()
                .orElseThrow()
                .share();
    }
}
