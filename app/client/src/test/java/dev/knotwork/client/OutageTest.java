package dev.knotwork.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.NodeMessage.NoLeader;
import dev.knotwork.protocol.NodeMessage.Reply;
import dev.knotwork.protocol.RunMessage.Accepted;
import dev.knotwork.protocol.RunMessage.Opened;
import dev.knotwork.protocol.RunMessage.Resync;
import dev.knotwork.protocol.RunMessage.Settled;
import dev.knotwork.protocol.RunMessage.Submit;
import dev.knotwork.protocol.SubmittedRun;
import dev.knotwork.values.Key;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** When a client gives up, and when it must not. */
class OutageTest {
    private static final long RUN = Bench.RUN;

    private final Bench bench = new Bench(List.of(new Address("one", 1), new Address("two", 1)));

    @Test
    void aSubmittedMainGivesNothingUp() {
        Bench main = new Bench(List.of(new Address("one", 1)), SubmittedRun.PASS_PREFIX + "1");
        main.dropLink();
        CompletableFuture<?> upload = main.endpoint.chunks().write(Key.ofContent(new byte[1]), new byte[1]);
        main.pass(60);
        assertThat(upload).isNotDone();
        assertThat(main.endpoint.progress().cutOff).isFalse();
    }

    @Test
    void aReadForAReportIsGivenUpAndOneForAnAnswerIsNot() {
        bench.dropLink();
        CompletableFuture<?> answer = bench.endpoint.chunks().read(new Key(1, 1));
        CompletableFuture<?> report = bench.endpoint.chunks().forReports().read(new Key(2, 2));
        bench.pass(11);
        assertThat(report).isNotDone();
        bench.pass(2);
        assertThat(report).isCompletedExceptionally();
        assertThat(answer).isNotDone();
    }

    @Test
    void anIdleClientThatHasFoundItsLeaderAgainIsNotCutOff() {
        bench.submit("a");
        bench.answer(bench.jobs().getFirst());
        bench.dropLink();
        bench.openLink();
        bench.receive(new Opened(RUN));
        bench.pass(15);
        assertThat(bench.endpoint.progress().cutOff).isFalse();
    }

    @Test
    void anOutageEndsTheMomentThatACallIsAccepted() {
        bench.dropLink();
        bench.pass(15);
        assertThat(bench.endpoint.progress().cutOff).isTrue();
        bench.openLink();
        bench.submit("a");
        bench.receive(new Accepted(RUN, bench.jobs().getFirst().job()));
        assertThat(bench.endpoint.progress().cutOff).isFalse();
    }

    @Test
    void aQueryThatOneHubCannotPassOnGoesToAnother() {
        CompletableFuture<String> reply = ask("status", false);
        bench.receive(new NoLeader(0, "no leader"));
        assertThat(bench.closes).isOne();
        bench.dropLink();
        bench.openLink();
        bench.receive(new Reply(0, true, "fine"));
        assertThat(reply).isCompletedWithValue("fine");
    }

    @Test
    void aQueryFailsOnceNoHubHasALeader() {
        CompletableFuture<String> reply = ask("status", false);
        bench.receive(new NoLeader(0, "no leader"));
        bench.dropLink();
        bench.openLink();
        bench.receive(new NoLeader(0, "none here either"));
        assertThatThrownBy(() -> reply.getNow("")).hasMessageContaining("none here either");
    }

    @Test
    void uploadsAndSaltsOutlastAnOutageOnlyWhileAStreamIsUnderWay() {
        CallStream stream = bench.endpoint.stream(true);
        CompletableFuture<String> first = ask(SaltLease.QUERY, true);
        bench.pass(13);
        assertThat(first).isCompletedExceptionally();

        bench.submit("a", stream::send);
        bench.answer(bench.jobs().getFirst());
        List<Future<?>> later = List.of(ask(SaltLease.QUERY, true), upload());
        bench.pass(600);
        assertThat(later).noneMatch(Future::isDone);

        stream.end();
        bench.pass(1);
        assertThat(later).allMatch(future -> future.state() == Future.State.FAILED);
    }

    @Test
    void aRepeatSaysWhichCallsHaveTheirAnswers() {
        List.of("a", "b", "c", "d").forEach(bench::submit);
        bench.jobs().forEach(bench::answer);
        Submit job = bench.jobs().getFirst();
        bench.answer(job, 1);
        bench.sent();
        bench.receive(new Resync(RUN));
        assertThat(bench.sent())
                .filteredOn(Settled.class::isInstance)
                .singleElement()
                .usingRecursiveComparison()
                .isEqualTo(new Settled(RUN, job.job(), new byte[] {0b10}, new byte[] {0b10}));
    }

    @Test
    void aClientWhoseLoopHasFailedLeavesNobodyWaiting() {
        TopLevelCall call = bench.submit("a");
        bench.broken = true;
        bench.endpoint.abort(new OutOfMemoryError());
        assertThat(bench.endpoint.left()).isDone();
        assertThatThrownBy(call::result).hasMessageContaining("OutOfMemoryError");
    }

    private CompletableFuture<?> upload() {
        byte[] chunk = {1, 2, 3};
        return bench.endpoint.chunks().write(Key.ofContent(chunk), chunk);
    }

    private CompletableFuture<String> ask(String verb, boolean patient) {
        CompletableFuture<String> reply = new CompletableFuture<>();
        bench.endpoint.ask(verb, List.of(), patient, reply);
        return reply;
    }
}
