package dev.knotwork.faults.check;

import static dev.knotwork.faults.record.Event.Type.ABANDONED;
import static dev.knotwork.faults.record.Event.Type.ACCEPTED;
import static dev.knotwork.faults.record.Event.Type.ALIVE;
import static dev.knotwork.faults.record.Event.Type.BEGAN;
import static dev.knotwork.faults.record.Event.Type.CANCELLED;
import static dev.knotwork.faults.record.Event.Type.ERRED;
import static dev.knotwork.faults.record.Event.Type.FAILED;
import static dev.knotwork.faults.record.Event.Type.FAULT;
import static dev.knotwork.faults.record.Event.Type.FORGOT;
import static dev.knotwork.faults.record.Event.Type.HEALED;
import static dev.knotwork.faults.record.Event.Type.LED;
import static dev.knotwork.faults.record.Event.Type.LOW_DISK;
import static dev.knotwork.faults.record.Event.Type.MADE;
import static dev.knotwork.faults.record.Event.Type.OUTAGE;
import static dev.knotwork.faults.record.Event.Type.PARKED;
import static dev.knotwork.faults.record.Event.Type.PAUSED;
import static dev.knotwork.faults.record.Event.Type.RECEIVED;
import static dev.knotwork.faults.record.Event.Type.REFUSED;
import static dev.knotwork.faults.record.Event.Type.REREAD;
import static dev.knotwork.faults.record.Event.Type.SENT;
import static dev.knotwork.faults.record.Event.Type.SLOWED;
import static dev.knotwork.faults.record.Event.Type.STARTED;
import static dev.knotwork.faults.record.Event.Type.TOLD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.faults.record.Event;
import dev.knotwork.faults.record.History;
import dev.knotwork.faults.workload.Call;
import dev.knotwork.faults.workload.Functions;
import dev.knotwork.faults.workload.World;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test adds to a small record in which every promise holds. */
class CheckerTest {
    private static final World WORLD = new World(7, 12, "unused");
    private static final long END = 100_000;

    private final List<Event> events = new ArrayList<>();

    @BeforeEach
    void aSoundRecord() {
        add(0, BEGAN, "", WORLD.text());
        run(20, "HOLD:1", "a");
        ask(10, "HOLD:1", 400, "a");
        parentGets(15, "HOLD:1", 410, "a");
        reread("HOLD:1", "a");
        request(500, "FLOOD:1", SENT, REFUSED);
    }

    @Test
    void passesASoundRecord() {
        assertThat(verdicts()).extracting(Verdict::result).containsOnly(Verdict.Result.HELD);
    }

    @Test
    void passesNothingOnNoEvidence() {
        events.removeIf(event -> event.type() != BEGAN);

        assertThat(verdicts()).extracting(Verdict::result).containsOnly(Verdict.Result.UNTESTED);
    }

    @Test
    void allowsARerunThatNobodySees() {
        run(300, "HOLD:1", "b");

        assertThat(broken()).isEmpty();
    }

    @Test
    void rejectsTheValueOfAnotherCall() {
        run(20, "DRAW:1", "b");
        ask(10, "DRAW:1", 30, "a");
        reread("DRAW:1", "a");

        assertThat(broken()).containsExactly("P1");
    }

    @Test
    void comparesPureCallsWithPlainJava() {
        String right = Functions.outcome(WORLD, Call.parse("TREE:1"));
        ask(10, "TREE:1", 30, right);
        reread("TREE:1", right);
        assertThat(broken()).isEmpty();

        ask(10, "TREE:2", 30, right);
        reread("TREE:2", right);
        assertThat(broken()).containsExactly("P1");
    }

    @Test
    void rejectsTheLossOfAResultThatOnlyAParentHad() {
        run(20, "DRAW:1", "a");
        parentGets(10, "DRAW:1", 30, "a");
        run(END, "DRAW:1", "b");
        reread("DRAW:1", "b");

        assertThat(broken()).containsExactly("P2");
    }

    @Test
    void rejectsAResultThatWasNotReadAgain() {
        events.removeIf(event -> event.type() == REREAD);

        assertThat(broken()).containsExactly("P2");
    }

    @Test
    void rejectsTwoAnswersToConcurrentCallers() {
        run(25, "HOLD:1", "b");
        parentGets(12, "HOLD:1", 420, "b");

        assertThat(broken()).containsExactly("P3");
    }

    @Test
    void rejectsAnAcceptedCallWithNoAnswer() {
        request(10, "DRAW:1", SENT, ACCEPTED);

        assertThat(broken()).containsExactly("P4");
    }

    @Test
    void rejectsARequestThatHangsUnaccepted() {
        request(10, "DRAW:1", SENT);

        assertThat(broken()).containsExactly("P4");
    }

    @Test
    void allowsAnErrorOnlyBeforeAcceptance() {
        request(10, "DRAW:1", SENT, FAILED);
        assertThat(broken()).isEmpty();

        request(20, "DRAW:2", SENT, ACCEPTED, FAILED);
        assertThat(broken()).containsExactly("P4");
    }

    @Test
    void rejectsACallThatWasDroppedWithItsClient() {
        request(10, "DRAW:1", SENT, ACCEPTED, ABANDONED);
        run(END + 1, "DRAW:1", "made for the re-read");
        assertThat(broken()).containsExactly("P4");

        run(50, "DRAW:1", "made in time");
        assertThat(broken()).isEmpty();
    }

    @Test
    void allowsTenSecondsForReassignment() {
        loseQuarryFor(10_000);

        assertThat(broken()).isEmpty();
        assertThat(verdicts().get(3).evidence()).contains("longest reassignment 10.00 s");
    }

    @Test
    void timesEveryLossOfAQuarry() {
        loseQuarryFor(1000, 1000, 10_001, 1000);

        assertThat(verdicts().get(3).violations()).singleElement().asString().contains("stood still for 10.00 s");
    }

    @Test
    void allowsAnyShortCallTenSecondsFromAcceptanceToAnswer() {
        run(20, "PARENT:1", "a");
        reread("PARENT:1", "a");
        ask(1000, "PARENT:1", 11_000, "a");
        assertThat(broken()).isEmpty();

        ask(1000, "PARENT:1", 11_001, "a");
        assertThat(broken()).containsExactly("P4");
    }

    @Test
    void doesNotRestartTheClockOfAnAnswerAtASecondLoss() {
        add(7000, STARTED, "HOLD:2", "");
        reassignAfter(9900);

        assertThat(verdicts().get(3).violations()).singleElement().asString().contains("answered after 10.30 s");
    }

    @Test
    void timesAPlannedErrorLikeAnAnswer() {
        String request = request(1000, "FLAKY:50", SENT, ACCEPTED);
        events.add(new Event(11_001, ERRED, 1000, request, "FLAKY:50", ""));
        run(END, "FLAKY:50", "a");
        reread("FLAKY:50", "a");

        assertThat(broken()).containsExactly("P4");
    }

    @Test
    void letsAFloodQueue() {
        run(30_000, "FLOOD:2", "a");
        ask(1000, "FLOOD:2", 30_100, "a");
        reread("FLOOD:2", "a");

        assertThat(broken()).isEmpty();
    }

    @Test
    void rejectsSlowerReassignment() {
        reassignAfter(10_001);

        assertThat(broken()).containsExactly("P4");
        assertThat(verdicts().get(3).violations()).contains("HOLD:2 stood still for 10.00 s, ending at 11.01 s");
    }

    @Test
    void excusesAnOutageButNotWhatFollowsIt() {
        reassignAfter(20_000);
        add(2000, OUTAGE, "", "");
        add(12_000, HEALED, "", "");
        assertThat(broken()).isEmpty();

        add(10_000, HEALED, "", "");
        assertThat(broken()).containsExactly("P4");
    }

    @Test
    void rejectsALongOutageOfWhichNobodyWasTold() {
        add(2000, OUTAGE, "", "");
        add(22_000, HEALED, "", "");
        assertThat(broken()).containsExactly("P4");

        add(6000, TOLD, "", "unavailable");
        assertThat(broken()).isEmpty();
    }

    @Test
    void refusesAnOutageThatWouldExcuseEverything() {
        add(2000, OUTAGE, "", "");

        assertThatThrownBy(this::verdicts).hasMessageContaining("never ends");
    }

    @Test
    void rejectsARefusedCallThatRan() {
        run(600, "FLOOD:1", "a");

        assertThat(broken()).containsExactly("P5");
    }

    @Test
    void rejectsARefusalAfterAcceptance() {
        request(10, "PARENT:1", SENT, ACCEPTED, REFUSED);

        assertThat(broken()).containsExactly("P4", "P5");
    }

    @Test
    void rejectsACallDroppedUnderOverload() {
        request(10, "FLOOD:2", SENT, ACCEPTED);

        assertThat(broken()).containsExactly("P4", "P5");
    }

    @Test
    void letsForgetTakeOnlyWhatWasMadeBeforeItsCutAndOnlyOnceItRuns() {
        run(15, "DRAW:1", "a");
        parentGets(10, "DRAW:1", 30, "a");
        run(END, "DRAW:1", "b");
        reread("DRAW:1", "b");
        add(5000, FORGOT, "", "1970-01-01T00:00:00.014Z 1970-01-01T00:00:04Z");
        assertThat(broken()).containsExactly("P2");

        add(200_000, FORGOT, "", "1970-01-01T00:00:00.015Z 1970-01-01T00:03:00Z");
        assertThat(broken()).containsExactly("P2");

        add(6000, FORGOT, "", "1970-01-01T00:00:00.015Z 1970-01-01T00:00:05Z");
        assertThat(broken()).isEmpty();
    }

    @Test
    void rejectsAFailedRereadAlthoughAnEarlierOneSucceeded() {
        add(2 * END, FAILED, "", "no answer");

        assertThat(broken()).containsExactly("P2");
    }

    @Test
    void asksNothingOfACancelledCall() {
        request(10, "RELAY:9", SENT, ACCEPTED, CANCELLED);

        assertThat(broken()).isEmpty();
    }

    @Test
    void rejectsAFailureOfCircumstanceThatStays() {
        request(10, "CYCLE:3", SENT, ACCEPTED, ERRED);
        request(10, "FLAKY:50", SENT, ACCEPTED, ERRED);
        assertThat(broken()).containsExactly("P1");

        run(END, "FLAKY:50", "a");
        reread("FLAKY:50", "a");
        assertThat(broken()).isEmpty();
    }

    @Test
    void rejectsALowDiskThatRefusesNothing() {
        add(1000, LOW_DISK, "", "");
        assertThat(broken()).containsExactly("P5");

        add(3000, REFUSED, "", "little disk left");
        assertThat(broken()).isEmpty();
    }

    @Test
    void rejectsASecondExecutionOfAHotKeyUnlessAFaultExcusesIt() {
        crowd("HOT:5000", 20_000);
        assertThat(verdicts().get(5).result()).isEqualTo(Verdict.Result.HELD);

        add(3000, STARTED, "HOT:5000", "");
        assertThat(broken()).containsExactly("S1");

        add(2500, FAULT, "", "");
        assertThat(verdicts().get(5).result()).isEqualTo(Verdict.Result.UNTESTED);
    }

    @Test
    void needsMoreWaitingParentsThanSlotsAndEveryTreeFinished() {
        crowd("HOT:5000", 1);
        String right = Functions.expected(WORLD, Call.parse("DEEP:2")).orElseThrow();
        ask(10, "DEEP:2", 30, right);
        reread("DEEP:2", right);
        add(20, PARKED, "", "8 worker-1");
        assertThat(verdicts().get(6).result()).isEqualTo(Verdict.Result.UNTESTED);

        add(20, PARKED, "", "8 worker-2");
        assertThat(verdicts().get(6).result()).isEqualTo(Verdict.Result.HELD);

        request(40, "DEEP:4", SENT, ACCEPTED);
        assertThat(broken()).containsExactly("P4", "S2");
    }

    @Test
    void timesTheRerunOfACrowdsCallFromItsLastSignOfLife() {
        crowd("HOT:5000", 1);
        crowd("CROWD:5000", 50_000);
        add(13_000, STARTED, "CROWD:5000", "");
        add(2000, ALIVE, "CROWD:5000", "");
        assertThat(broken()).containsExactly("S3");

        add(3000, ALIVE, "CROWD:5000", "");
        assertThat(verdicts().get(7).result()).isEqualTo(Verdict.Result.HELD);
    }

    @Test
    void timesEveryLossOfTheCrowdsWorker() {
        crowd("HOT:5000", 1);
        crowd("CROWD:5000", 50_000);
        add(2000, ALIVE, "CROWD:5000", "");
        add(3000, STARTED, "CROWD:5000", "");
        add(4000, ALIVE, "CROWD:5000", "");
        add(15_000, STARTED, "CROWD:5000", "");
        assertThat(broken()).containsExactly("S3");

        add(6000, ALIVE, "CROWD:5000", "");
        assertThat(broken()).isEmpty();
    }

    @Test
    void letsCallsBeSlowButNotStopWhileAllDisksAreSlow() {
        add(900, SLOWED, "", "");
        add(14_000, LED, "", "");
        add(28_000, LED, "", "");
        add(40_000, HEALED, "", "");
        reassignAfter(15_000);
        assertThat(broken()).containsExactly("P4");

        run(25_000, "HOLD:3", "a");
        ask(20_000, "HOLD:3", 38_000, "a");
        reread("HOLD:3", "a");
        assertThat(broken()).isEmpty();

        events.removeIf(event -> event.at() == 28_000);
        assertThat(broken()).containsExactly("P4");
    }

    @Test
    void aPauseAloneMayRunNothingTwice() {
        add(900, PAUSED, "", "");
        assertThat(broken()).isEmpty();

        reassignAfter(2000);
        assertThat(broken()).containsExactly("R1");

        add(800, FAULT, "", "");
        assertThat(broken()).isEmpty();
    }

    private void crowd(String call, int callers) {
        add(1000, STARTED, call, "");
        add(20_000, MADE, call, "a");
        for (int i = 0; i < callers; i++) {
            parentGets(1500, call, 21_000, "a");
        }
        ask(900, call, 21_000, "a");
        reread(call, "a");
    }

    private void loseQuarryFor(long... gaps) {
        long at = 1000;
        for (long gap : gaps) {
            add(at, STARTED, "QUARRY:1", "");
            add(at + 5000, ALIVE, "QUARRY:1", "");
            at += 5000 + gap;
        }
        run(at, "QUARRY:1", "a");
        ask(900, "QUARRY:1", at + 100, "a");
        reread("QUARRY:1", "a");
    }

    private void reassignAfter(long millis) {
        add(1010, STARTED, "HOLD:2", "");
        run(1010 + millis, "HOLD:2", "a");
        ask(1000, "HOLD:2", 1400 + millis, "a");
        reread("HOLD:2", "a");
    }

    private void run(long at, String call, String value) {
        add(at, STARTED, call, "");
        add(at, MADE, call, value);
    }

    private void ask(long at, String call, long answeredAt, String value) {
        String request = request(at, call, SENT, ACCEPTED);
        events.add(new Event(answeredAt, RECEIVED, at, request, call, value));
    }

    private String request(long at, String call, Event.Type... steps) {
        String request = "client#" + events.size();
        for (Event.Type step : steps) {
            events.add(new Event(at, step, at, request, call, ""));
        }
        return request;
    }

    private void parentGets(long since, String call, long at, String value) {
        events.add(new Event(at, RECEIVED, since, "", call, value));
    }

    private void reread(String call, String value) {
        events.add(new Event(END + 10, REREAD, END, "", call, value));
    }

    private void add(long at, Event.Type type, String call, String text) {
        events.add(new Event(at, type, 0, "", call, text));
    }

    private List<Verdict> verdicts() {
        return Checker.check(new History(events));
    }

    private List<String> broken() {
        return verdicts().stream()
                .filter(verdict -> verdict.result() == Verdict.Result.BROKEN)
                .map(Verdict::promise)
                .toList();
    }
}
