package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.coordinator.control.Control;
import dev.knotwork.coordinator.control.Given;
import dev.knotwork.protocol.AuditEvent;
import dev.knotwork.protocol.Caller;
import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.KeyMessage.Claim;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.KeyMessage.Fail;
import dev.knotwork.protocol.KeyMessage.Failed;
import dev.knotwork.protocol.KeyMessage.Granted;
import dev.knotwork.protocol.KeyMessage.Saved;
import dev.knotwork.protocol.NodeMessage.Copies;
import dev.knotwork.protocol.NodeMessage.Directory;
import dev.knotwork.protocol.NodeMessage.Elsewhere;
import dev.knotwork.protocol.NodeMessage.Hung;
import dev.knotwork.protocol.NodeMessage.Move;
import dev.knotwork.protocol.NodeMessage.Report;
import dev.knotwork.protocol.NodeMessage.Usage;
import dev.knotwork.protocol.NodeMessage.Vacate;
import dev.knotwork.protocol.NodeMessage.Vitals;
import dev.knotwork.protocol.Pulse;
import dev.knotwork.protocol.Pulse.Range;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Status.Sick;
import dev.knotwork.protocol.Status.Symptom;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.protocol.WorkMessage.Demand;
import dev.knotwork.protocol.WorkMessage.FailedHere;
import dev.knotwork.protocol.WorkMessage.Ruling;
import dev.knotwork.protocol.WorkMessage.StillRunning;
import dev.knotwork.protocol.WorkMessage.SucceededElsewhere;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Outcomes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which nodes are set aside, and what becomes of their work. */
class SickNodeScenarioTest extends Scenario {
    private static final long SECOND = 1_000_000_000;
    private static final Pulse LIMPING = awake(5, 10);
    private static final byte[] FAILURE = Outcomes.failure("no luck");

    private final Map<Integer, Vitals> vitals = new HashMap<>();
    private List<Probe> workers = List.of();
    private List<Usage> usage = List.of();
    private Probe client;

    @Test
    void aSickWorkersCallGetsASecondCopyAndTheFirstCommitWins() {
        start(2);
        workers.forEach(worker -> say(worker, new Claim(KEY)));
        give(0, LIMPING);
        assertThat(workers.get(1).take(Granted.class)).containsExactly(new Granted(KEY, CrashCount.NONE));

        say(workers.get(0), new Commit(KEY, new byte[] {1}));
        say(workers.get(1), new Commit(KEY, new byte[] {2}));
        assertThat(workers.get(1).take(Saved.class)).isNotEmpty().allMatch(saved -> saved.value()[0] == 1);
    }

    @Test
    void nobodySeesASickWorkersFailureWhileAnotherCopyRuns() {
        start(2);
        say(workers.get(0), new Demand(RUN, 1, 0, true, 0));
        say(client, job(RUN, 0, 1, false));
        workers.forEach(worker -> say(worker, new Claim(KEY)));
        say(workers.get(1), new Demand(RUN, 1, 0, true, 0));
        give(0, LIMPING);
        assertThat(workers).allMatch(worker -> worker.takeTasks().size() == 1);

        say(workers.get(0), new Fail(KEY, FAILURE), new Answer(RUN, new Ticket(0, 0), FAILURE));
        pass(1);
        assertThat(workers.get(1).take(Failed.class)).isEmpty();
        assertThat(client.take(Answer.class)).isEmpty();
    }

    @Test
    void aSecondCopysFailureStandsOnlyOnceTheFirstCopyHasEnded() {
        start(2);
        give(0, LIMPING);
        assertThat(workers.get(0).take(Copies.class)).contains(new Copies(true));
        assertThat(workers.get(1).take(Copies.class)).contains(new Copies(false));
        say(workers.get(1), new FailedHere(RUN, "w1", KEY, List.of(new Task(KEY, "f", new byte[0], 1, null)), FAILURE));
        keepRunning(KEY);
        assertThat(workers.get(1).take(Ruling.class)).isEmpty();

        say(workers.get(0), new StillRunning("w0", List.of()));
        assertThat(workers.get(1).take(Ruling.class)).containsExactly(new Ruling("w1", KEY, true, List.of()));
    }

    @Test
    void itAlsoWaitsWhileThatWorkerIsConnectedAndItsNextWordIsLate() {
        start(2);
        give(0, LIMPING);
        say(workers.get(0), new StillRunning("w0", List.of(KEY)));
        say(workers.get(1), new FailedHere(RUN, "w1", KEY, List.of(new Task(KEY, "f", new byte[0], 1, null)), FAILURE));
        pass(50);
        assertThat(workers.get(1).take(Ruling.class)).isEmpty();

        pass(11);
        assertThat(workers.get(1).take(Ruling.class)).containsExactly(new Ruling("w1", KEY, true, List.of()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aClientGetsTheFirstCopysValueOrTheSecondsFailureIfThatWorkerIsLost(boolean succeeds) {
        start(2);
        Ticket ticket = new Ticket(0, 0);
        byte[] value = {0x20, 7};
        say(workers.get(0), new Demand(RUN, 1, 0, true, 0));
        say(client, job(RUN, 0, 1, false));
        say(workers.get(1), new Demand(RUN, 1, 0, true, 0));
        give(0, LIMPING);
        say(
                workers.get(1),
                new FailedHere(RUN, "w1", ticket.key(RUN), workers.get(1).takeTasks(), FAILURE));
        keepRunning(ticket.key(RUN));
        assertThat(client.take(Answer.class)).isEmpty();

        if (succeeds) {
            say(workers.get(0), new Answer(RUN, ticket, value));
        }
        workers.get(0).link.close();
        pass(5);
        assertThat(client.take(Answer.class)).map(Answer::outcome).containsExactly(succeeds ? value : FAILURE);
    }

    @Test
    void aLongCallOfAnotherRunIsNoCopyAlthoughItHasTheSameTicket() {
        start(2);
        Ticket ticket = new Ticket(0, 0);
        give(0, LIMPING);
        say(workers.get(1), new Demand(RUN, 1, 0, true, 0));
        say(client, job(RUN, 0, 1, false));
        say(
                workers.get(1),
                new FailedHere(RUN, "w1", ticket.key(RUN), workers.get(1).takeTasks(), FAILURE));
        keepRunning(ticket.key(RUN + 1));
        assertThat(client.take(Answer.class)).map(Answer::outcome).containsExactly(FAILURE);
    }

    @Test
    void coresOfATenthOfTheSpeedAreSickAndThoseOfHalfAreNot() throws IOException {
        start(4);
        give(0, speed(500));
        give(1, speed(1000));
        give(2, speed(1000));
        assertThat(sick()).as("the last has yet to measure its own").isEmpty();

        give(3, speed(100));
        assertThat(sick())
                .map(Sick::sentence)
                .containsExactly("w3 computes at only 10% of its peers' speed. It is set aside.");
    }

    @Test
    void aSickWorkerGetsNothingUntilItIsWellEvenUnderANewLeader() throws IOException {
        start(2);
        give(0, LIMPING);
        say(workers.get(0), new Claim(KEY), new Demand(RUN, 1, 0, true, 0));
        elect(1);
        give(0, awake(35, 35));
        pass(5);
        say(client, job(RUN, 0, 1, false));
        assertThat(sick()).map(Sick::sentence).containsExactly("w0 runs for only 35% of the time. It is set aside.");
        assertThat(workers.get(0).take(Granted.class)).isEmpty();
        assertThat(workers.get(0).takeTasks()).isEmpty();

        give(0, Pulse.SOUND);
        pass(4);
        assertThat(sick()).isEmpty();
        assertThat(workers.get(0).take(Granted.class)).hasSize(1);
        assertThat(workers.get(0).takeTasks()).hasSize(1);
    }

    @Test
    void atMostAFifthAreSetAsideAndTheRestAreNamed() throws IOException {
        start(10);
        IntStream.range(0, 4).forEach(worker -> give(worker, LIMPING));
        assertThat(sick()).map(Sick::setAside).containsExactly(true, true, false, false);
    }

    @Test
    void theLastWorkerGoesBackToWork() throws IOException {
        start(2);
        give(0, LIMPING);
        say(workers.get(0), new Claim(KEY));
        workers.get(1).link.close();
        pass(4);
        assertThat(workers.get(0).take(Granted.class)).hasSize(1);
        assertThat(sick()).map(Sick::setAside).containsExactly(false);
    }

    @Test
    void halfTheSpeedOnePauseOrAFaultThatAllShareIsNoSickness() throws IOException {
        start(3);
        give(0, awake(45, 50));
        give(1, awake(0, 100));
        assertThat(sick()).isEmpty();

        vitals.replaceAll((_, _) -> Vitals.of(awake(10, 30), List.of()));
        give(2, LIMPING);
        assertThat(sick()).isEmpty();
    }

    @Test
    void starvationCountsOnlyAgainstPeersOnOtherCores() throws IOException {
        start(3);
        give(0, new Pulse(Range.FULL, new Range(5, 10), Range.UNKNOWN, 100, Pulse.SOUND.cores()));
        assertThat(sick()).isEmpty();

        give(0, new Pulse(Range.FULL, new Range(5, 10), Range.UNKNOWN, 100, 7));
        assertThat(sick()).map(Sick::symptom).containsExactly(Symptom.STARVED);
    }

    @Test
    void aWholeRoleOnOneOverloadedMachineStaysAtWork() throws IOException {
        start(3);
        IntStream.range(0, 3)
                .forEach(i -> vitals.put(
                        i, Vitals.of(new Pulse(Range.FULL, new Range(5, 10), Range.UNKNOWN, 100, 7), List.of())));
        pass(2);
        assertThat(sick()).isEmpty();
    }

    @Test
    void hungCallsCountIfTheyAreManyAndTheirLikeAreQuickElsewhere() throws IOException {
        start(3);
        hang(0, 8, 5, false);
        assertThat(sick()).as("none has ended elsewhere").isEmpty();

        usage = List.of(new Usage(RUN, "f", 20, 20, 20 * SECOND, 100));
        hang(0, 8, 5, false);
        assertThat(sick()).as("their like take a second").isEmpty();

        hang(0, 1, 600, false);
        assertThat(sick()).as("one call's length is no evidence").isEmpty();

        hang(0, 8, 11, false);
        assertThat(sick()).map(Sick::symptom).containsExactly(Symptom.HUNG);
    }

    @Test
    void oneCallThatCannotOpenAFileCountsUnlessMostWorkersHang() throws IOException {
        start(3);
        List.of(1, 2).forEach(worker -> hang(worker, 1, 1, true));
        hang(0, 1, 9, true);
        assertThat(sick()).isEmpty();

        give(1, Pulse.SOUND);
        assertThat(sick()).map(Sick::name).containsExactly("w0");
    }

    @Test
    void aSickHubSendsItsWorkersAndClientsElsewhere() throws IOException {
        start(2);
        hubs.getFirst().pulse = LIMPING;
        pass(2);
        assertThat(workers.get(0).take(Move.class)).containsExactly(new Move(hub(1)));
        assertThat(client.take(Elsewhere.class)).last().isEqualTo(new Elsewhere(List.of(hub(1))));
        assertThat(sick()).map(Sick::name).containsExactly("h0");

        hubs.getFirst().pulse = Pulse.SOUND;
        pass(5);
        assertThat(workers.get(1).take(Directory.class).getLast().hubs()).containsExactly(hub(0), hub(1));
    }

    @Test
    void aNewLeaderTakesNoOrderToDrainUntilItKnowsTheNodes() {
        start(2);
        Control control = (Control) controls.get(1).endpoint;
        List<Optional<CompletableFuture<String>>> refusals = new ArrayList<>();
        Given given = new Given(new Caller(Caller.Kind.OPERATOR, "ann", ""), "1", "w0");
        Runnable drain = () -> refusals.add(control.vacate(given, new Vacate("w0", false)));
        elect(1);
        controls.get(1).execute(drain);
        pass(1);
        controls.get(1).execute(drain);
        pass(1);
        assertThat(refusals)
                .map(taken -> taken.map(CompletableFuture::resultNow))
                .containsExactly(Optional.empty(), Optional.of(""));
    }

    @Test
    void anOrderThatIsRepeatedIsOnRecordOnceAlsoUnderANewLeader() throws IOException {
        start(2);
        for (int leader : new int[] {0, 0, 1}) {
            elect(leader);
            pass(2);
            Control control = (Control) controls.get(leader).endpoint;
            for (String id : List.of("1", "2")) {
                Given given = new Given(new Caller(Caller.Kind.OPERATOR, "ann", ""), id, "w0");
                controls.get(leader)
                        .execute(() -> assertThat(control.vacate(given, new Vacate("w0", false)))
                                .isPresent());
            }
            pass(1);
        }
        assertThat(query(AuditEvent[].class, "audit", "0"))
                .extracting(AuditEvent::subject)
                .containsExactly("w0", "w0");
    }

    @Test
    void aBarredWorkerIsNamed() throws IOException {
        start(2);
        IntStream.range(0, 5).forEach(i -> say(workers.get(0), new SucceededElsewhere(RUN, "w0", key(i))));
        assertThat(sick()).map(Sick::sentence).singleElement().asString().startsWith("w0 gets no calls of run");
    }

    private void keepRunning(Key key) {
        for (int i = 0; i < 6; i++) {
            say(workers.get(0), new StillRunning("w0", List.of(key)));
            pass(1);
        }
    }

    private void start(int count) {
        startHubs(2);
        workers = IntStream.range(0, count).mapToObj(i -> worker(i % 2)).toList();
        client = client(0, RUN);
        pass(3);
    }

    private void give(int worker, Pulse pulse) {
        vitals.put(worker, Vitals.of(pulse, List.of()));
        pass(1);
    }

    private void hang(int worker, int calls, int seconds, boolean opening) {
        Hung call = new Hung(RUN, "f", seconds * SECOND, opening);
        vitals.put(worker, Vitals.of(Pulse.SOUND, Collections.nCopies(calls, call)));
        pass(1);
    }

    /** The workers report twice a second. */
    private void pass(int seconds) {
        for (int half = 0; half < 2 * seconds; half++) {
            for (int i = 0; i < workers.size(); i++) {
                workers.get(i).send(new Report("w" + i, i, 1, 0, 0, 0, vitals.getOrDefault(i, Vitals.NONE), usage));
            }
            network.run(500);
        }
    }

    private List<Sick> sick() throws IOException {
        return query(Status.class, "status").sick();
    }

    private static Pulse awake(int worst, int best) {
        return new Pulse(new Range(worst, best), Range.FULL, Range.UNKNOWN, 100, Pulse.SOUND.cores());
    }

    private static Pulse speed(int speed) {
        return new Pulse(Range.FULL, Range.FULL, new Range(speed, speed), 100, Pulse.SOUND.cores());
    }
}
