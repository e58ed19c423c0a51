package dev.knotwork.faults.check;

import static dev.knotwork.faults.record.Event.Type.ACCEPTED;
import static dev.knotwork.faults.record.Event.Type.ALIVE;
import static dev.knotwork.faults.record.Event.Type.ERRED;
import static dev.knotwork.faults.record.Event.Type.HEALED;
import static dev.knotwork.faults.record.Event.Type.LED;
import static dev.knotwork.faults.record.Event.Type.OUTAGE;
import static dev.knotwork.faults.record.Event.Type.SENT;
import static dev.knotwork.faults.record.Event.Type.SLOWED;
import static dev.knotwork.faults.record.Event.Type.STARTED;
import static dev.knotwork.faults.record.Event.Type.TOLD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.faults.record.Event;
import org.junit.jupiter.api.Test;

/** The checks that calls finish, and finish in time. */
class LivenessTest extends SoundRecord {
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
    void allowsTenSecondsForReassignment() {
        loseQuarryFor(10_000);

        assertThat(broken()).isEmpty();
        assertThat(verdicts().get(3).evidence()).contains("longest reassignment 10.00 s");
    }

    @Test
    void aQuarryNeedsItsCrowd() {
        crowd("QUARRY:1", 13);
        assertThat(broken()).contains("S4");
    }

    @Test
    void aQuarryBeginsOnceForEachFault() {
        loseQuarryFor(1000);
        assertThat(broken()).isEmpty();

        add(1100, STARTED, "QUARRY:1", "");
        assertThat(broken()).containsExactly("S4");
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

        add(5000, TOLD, "", "Functions.halt(World, Call) asks whether a file exists.");
        assertThat(broken()).containsExactly("P4");

        add(6000, TOLD, "", "The cluster has no leader.");
        assertThat(broken()).isEmpty();
    }

    @Test
    void refusesAnOutageThatWouldExcuseEverything() {
        add(2000, OUTAGE, "", "");

        assertThatThrownBy(this::verdicts).hasMessageContaining("never ends");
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
}
