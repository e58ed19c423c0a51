package dev.knotwork.faults.check;

import static dev.knotwork.faults.record.Event.Type.ABANDONED;
import static dev.knotwork.faults.record.Event.Type.ACCEPTED;
import static dev.knotwork.faults.record.Event.Type.BEGAN;
import static dev.knotwork.faults.record.Event.Type.CANCELLED;
import static dev.knotwork.faults.record.Event.Type.ERRED;
import static dev.knotwork.faults.record.Event.Type.FAILED;
import static dev.knotwork.faults.record.Event.Type.FAULT;
import static dev.knotwork.faults.record.Event.Type.FORGOT;
import static dev.knotwork.faults.record.Event.Type.LOW_DISK;
import static dev.knotwork.faults.record.Event.Type.PARKED;
import static dev.knotwork.faults.record.Event.Type.PAUSED;
import static dev.knotwork.faults.record.Event.Type.REFUSED;
import static dev.knotwork.faults.record.Event.Type.REREAD;
import static dev.knotwork.faults.record.Event.Type.SENT;
import static dev.knotwork.faults.record.Event.Type.STARTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.faults.record.Event;
import dev.knotwork.faults.workload.Call;
import dev.knotwork.faults.workload.Functions;
import org.junit.jupiter.api.Test;

/** The checks of answers: that they are right, kept, and computed no more often than they may be. */
class CheckerTest extends SoundRecord {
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
    void asksOfARestoreAllThatIsOlderThanItsBackupAndNothingNewer() {
        run(6000, "DRAW:1", "a");
        parentGets(5900, "DRAW:1", 6010, "a");
        reread("DRAW:1", "a");
        add(7000, Event.Type.FREED, "", "1 result");
        events.add(new Event(2 * END, Event.Type.RESTORED, 5000, "", "", "1"));
        parentGets(2 * END, "DRAW:1", 3 * END, "b");
        assertThat(broken()).containsExactly("B1");

        events.add(new Event(3 * END, REREAD, 2 * END, "", "HOLD:1", "b"));
        assertThat(broken()).containsExactly("B1");

        events.set(events.size() - 1, new Event(3 * END, REREAD, 2 * END, "", "HOLD:1", "a"));
        assertThat(verdicts()).hasSize(6).extracting(Verdict::result).containsOnly(Verdict.Result.HELD);

        add(3 * END, FAILED, "", "no answer");
        assertThat(broken()).containsExactly("B1");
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
    void aPauseAloneMayRunNothingTwice() {
        add(900, PAUSED, "", "");
        assertThat(broken()).isEmpty();

        reassignAfter(2000);
        assertThat(broken()).containsExactly("R1");

        add(800, FAULT, "", "");
        assertThat(broken()).isEmpty();
    }

    @Test
    void catchesARereadThatStalls() {
        events.add(new Event(END + 29_000, REREAD, END, "", "HOLD:1", "a"));
        events.add(new Event(END + 80_000, REREAD, END + 40_000, "", "HOLD:1", "a"));
        assertThat(broken()).isEmpty();

        events.add(new Event(END + 111_000, REREAD, END + 40_000, "", "HOLD:1", "a"));
        assertThat(broken()).containsExactly("P4");
    }
}
