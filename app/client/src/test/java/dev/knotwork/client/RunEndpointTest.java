package dev.knotwork.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.BusyException;
import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage;
import dev.knotwork.protocol.RunMessage;
import dev.knotwork.protocol.RunMessage.Accepted;
import dev.knotwork.protocol.RunMessage.Refused;
import dev.knotwork.protocol.RunMessage.Resync;
import dev.knotwork.protocol.RunMessage.Submit;
import dev.knotwork.protocol.RunMessage.Unavailable;
import dev.knotwork.protocol.Task;
import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class RunEndpointTest {
    private static final long RUN = Bench.RUN;

    private final Bench bench = new Bench();

    @Test
    void aLoneCallLeavesAtOnceAfterItsRunIsOpened() {
        assertThat(bench.sent()).isEmpty();
        TopLevelCall call = bench.submit("a");
        List<Message> sent = bench.sent();
        assertThat(sent).hasExactlyElementsOfTypes(RunMessage.Open.class, Submit.class);
        bench.answer((Submit) sent.getLast());
        assertThat(call.result()).isEqualTo("a");
    }

    @Test
    void aClientThatHasNothingFromTheClusterYetOutlastsAnEpoch() {
        Key chunk = Key.ofContent(new byte[1]);
        bench.receive(new NodeMessage.Epoch(1));
        CompletableFuture<?> upload = bench.endpoint.chunks().write(chunk, new byte[1]);
        bench.receive(new RunMessage.Opened(RUN));

        bench.dropLink();
        bench.openLink();
        assertThat(bench.sent()).noneMatch(NodeMessage.Epoch.class::isInstance);
        bench.receive(new NodeMessage.Epoch(2));
        bench.receive(new KeyMessage.Saved(chunk, new byte[1]));
        assertThat(upload).isCompleted();

        bench.dropLink();
        bench.openLink();
        assertThat(bench.sent()).first().isEqualTo(new NodeMessage.Epoch(2));
    }

    @Test
    void aClientWithAnAcceptedCallNamesItsEpochOnEachLink() {
        bench.receive(new NodeMessage.Epoch(1));
        bench.submit("a");
        bench.receive(new Accepted(RUN, bench.jobs().getFirst().job()));

        bench.dropLink();
        bench.openLink();
        assertThat(bench.sent()).contains(new NodeMessage.Epoch(1));
    }

    @Test
    void callsThatArriveWhileJobsAwaitRepliesShareOne() {
        IntStream.range(0, 100).forEach(i -> bench.submit("call " + i));
        List<Submit> first = bench.jobs();
        bench.receive(new Accepted(RUN, first.getFirst().job()));
        assertThat(first).hasSize(2);
        assertThat(bench.jobs())
                .singleElement()
                .satisfies(job -> assertThat(Task.singles(job.tasks())).hasSize(98));
    }

    @Test
    void jobsStayWithinTheirLimitOfBytes() {
        // Each is just too short to be passed by its digest.
        IntStream.range(0, 70).forEach(i -> bench.submit("x".repeat(60_000) + i));
        int calls = 0;
        for (List<Submit> jobs = bench.jobs(); !jobs.isEmpty(); jobs = bench.jobs()) {
            for (Submit job : jobs) {
                assertThat(Task.singles(job.tasks()).stream()
                                .mapToInt(task -> task.arguments().length)
                                .sum())
                        .isLessThanOrEqualTo(Submit.MAX_BYTES);
                calls += Task.singles(job.tasks()).size();
                bench.answer(job);
            }
        }
        assertThat(calls).isEqualTo(70);
    }

    @Test
    void aRefusedCallIsBusyAndIsNeverSentAgain() {
        TopLevelCall call = bench.submit("a");
        bench.receive(new Refused(RUN, bench.jobs().getFirst().job(), "too many calls"));
        bench.receive(new Resync(RUN));
        assertThatThrownBy(call::awaitAcceptance)
                .isInstanceOf(BusyException.class)
                .hasMessageContaining("too many calls");
        assertThat(bench.jobs()).isEmpty();
    }

    @Test
    void aPatientCallSaysThatItWaitsAndTriesAgain() {
        TopLevelCall call = bench.submit("a", bench.endpoint.stream(true)::send);
        bench.receive(new Refused(RUN, bench.jobs().getFirst().job(), "too many calls"));
        assertThat(bench.jobs()).isEmpty();
        bench.pass(1);
        bench.answer(bench.jobs().getFirst());
        assertThat(call.result()).isEqualTo("a");
        assertThat(bench.notices).singleElement().asString().contains("busy");
    }

    @Test
    void aJobInDoubtIsNeverReportedAsRefused() {
        TopLevelCall call = bench.submit("a");
        Submit first = bench.jobs().getFirst();
        bench.receive(new Resync(RUN));
        Submit repeat = bench.jobs().getFirst();
        bench.receive(new Refused(RUN, first.job(), "the reply to the first sending"));
        assertThat(repeat.accepted()).isTrue();
        assertThat(call.isDone()).isFalse();
        bench.answer(repeat);
        assertThat(call.result()).isEqualTo("a");
    }

    @Test
    void aRepeatThatIsRefusedIsSentOnceMore() {
        TopLevelCall call = bench.submit("a");
        bench.receive(new Accepted(RUN, bench.jobs().getFirst().job()));
        bench.receive(new Resync(RUN));
        bench.receive(new Refused(RUN, bench.jobs().getFirst().job(), "no memory"));
        bench.pass(1);
        assertThat(bench.jobs()).singleElement().satisfies(bench::answer);
        assertThat(call.result()).isEqualTo("a");
    }

    @Test
    void aStreamKeepsHalfOfItsAllowanceUnansweredAndResumesInBatches() {
        CallStream stream = bench.endpoint.stream(true);
        bench.receive(new RunMessage.Allowance(RUN, 160, 1 << 30));
        IntStream.range(0, 80).forEach(i -> stream.send(bench.call("call " + i)));
        bench.pass(1);
        Submit job = bench.jobs().getFirst();
        IntStream.range(0, 9).forEach(index -> bench.answer(job, index));
        assertThat(stream.window.awaitRoom()).isFalse();
        bench.answer(job, 9);
        assertThat(stream.window.awaitRoom()).isTrue();
    }

    @Test
    void aStreamThatHasBegunOutlastsAnOutage() {
        CallStream begun = bench.endpoint.stream(true);
        bench.submit("first", begun::send);
        bench.answer(bench.jobs().getFirst());
        TopLevelCall second = bench.submit("second", begun::send);
        TopLevelCall other = bench.submit("other", bench.endpoint.stream(true)::send);
        bench.pass(600);
        assertThat(second.isDone()).isFalse();
        assertThatThrownBy(other::result).hasMessageContaining("majority");
    }

    @Test
    void aJobThatNeverLeftCanStillBeRefused() {
        bench.dropLink();
        bench.submit("a");
        bench.openLink();
        assertThat(bench.jobs()).singleElement().matches(job -> !job.accepted());
    }

    @Test
    void withoutAMajorityOnlyUnacceptedCallsFail() {
        TopLevelCall accepted = bench.submit("accepted");
        bench.receive(new Accepted(RUN, bench.jobs().getFirst().job()));
        TopLevelCall late = bench.submit("late");
        bench.receive(new Unavailable(RUN, "only 2 of 5 coordinators answer"));
        bench.pass(11);
        assertThat(late.isDone()).isFalse();
        bench.pass(2);
        assertThatThrownBy(late::result)
                .isExactlyInstanceOf(KnotworkException.class)
                .hasMessageContaining("only 2 of 5");
        bench.pass(600);
        bench.jobs();
        bench.receive(new Resync(RUN));
        assertThat(bench.jobs()).singleElement().satisfies(bench::answer);
        assertThat(accepted.result()).isEqualTo("accepted");
        assertThat(bench.notices).hasSize(2).first().asString().contains("only 2 of 5");
    }

    @Test
    void withoutAMajorityUploadsAndQueriesFailButReadsWait() {
        byte[] chunk = {1, 2, 3};
        CompletableFuture<?> write = bench.endpoint.chunks().write(Key.ofContent(chunk), chunk);
        CompletableFuture<byte[]> read = bench.endpoint.chunks().read(new Key(1, 2));
        CompletableFuture<String> reply = new CompletableFuture<>();
        bench.endpoint.ask("status", List.of(), false, reply);
        bench.pass(13);
        assertThat(write).isCompletedExceptionally();
        assertThat(reply).isCompletedExceptionally();
        assertThat(bench.sent()).filteredOn(NodeMessage.Query.class::isInstance).hasSizeGreaterThan(1);
        bench.receive(new KeyMessage.Saved(new Key(1, 2), chunk));
        assertThat(read).isCompletedWithValue(chunk);
    }

    @Test
    void aCancelledRunFailsItsCallsAndAnyLaterOne() {
        TopLevelCall before = bench.submit("a");
        bench.receive(new RunMessage.Cancel(RUN));
        assertThatThrownBy(before::result).hasMessageContaining("cancelled");
        assertThatThrownBy(bench.submit("b")::result).hasMessageContaining("cancelled");
    }

    @Test
    void leavingFailsWhatWaitsWithoutCancellingIt() {
        TopLevelCall call = bench.submit("a");
        bench.sent();
        bench.endpoint.leave(RunMessage.Ending.FINISHED, false, RunEndpoint.GIVE_UP_NANOS);
        assertThat(bench.sent()).containsExactly(new RunMessage.Goodbye(RUN, RunMessage.Ending.FINISHED, false));
        assertThatThrownBy(call::result).hasMessageContaining("closed");
        assertThat(bench.endpoint.chunks().read(new Key(1, 2))).isCompletedExceptionally();
    }

    @Test
    void aGoodbyeIsRepeatedUntilALeaderConfirmsIt() {
        bench.submit("a");
        RunMessage goodbye = new RunMessage.Goodbye(RUN, RunMessage.Ending.FAILED, true);
        bench.endpoint.leave(RunMessage.Ending.FAILED, true, RunEndpoint.GIVE_UP_NANOS);
        bench.dropLink();
        bench.pass(5);
        bench.sent();

        bench.openLink();

        assertThat(bench.sent()).containsExactly(new RunMessage.Open(RUN, "test", "user"), goodbye);
        assertThat(bench.endpoint.parted()).isNotDone();
        bench.receive(goodbye);
        assertThat(bench.endpoint.parted()).isCompletedWithValue(true);
    }

    @Test
    void aClientGivesUpAGoodbyeThatNobodyHears() {
        bench.submit("a");
        bench.endpoint.leave(RunMessage.Ending.FINISHED, false, RunEndpoint.GIVE_UP_NANOS);

        bench.pass(13);

        assertThat(bench.endpoint.parted()).isCompletedWithValue(false);
    }

    @Property(tries = 200, seed = "1")
    void everyCallGetsItsOwnAnswerOnceThroughRefusalsRepeatsAndLostLinks(@ForAll long seed) {
        Bench bench = new Bench();
        Random random = new Random(seed);
        List<TopLevelCall> calls = new ArrayList<>();
        List<Submit> held = new ArrayList<>();
        for (int step = 0; step < 200; step++) {
            held.addAll(bench.jobs());
            Submit job = held.isEmpty() ? null : held.get(random.nextInt(held.size()));
            switch (job == null ? 0 : random.nextInt(8)) {
                case 0, 1, 2 -> calls.add(bench.submit("call " + calls.size(), bench.endpoint.stream(true)::send));
                case 3, 4 ->
                    bench.answer(job, random.nextInt(Task.singles(job.tasks()).size()));
                case 5 ->
                    bench.receive(
                            random.nextBoolean() ? new Accepted(RUN, job.job()) : new Refused(RUN, job.job(), "full"));
                case 6 -> bench.receive(new Resync(RUN));
                default -> {
                    held.clear();
                    bench.dropLink();
                    bench.openLink();
                }
            }
        }
        held.forEach(bench::answer);
        for (int round = 0; round < 100; round++) {
            bench.pass(1);
            bench.jobs().forEach(bench::answer);
        }
        assertThat(calls).allMatch(TopLevelCall::isDone);
        IntStream.range(0, calls.size())
                .forEach(i -> assertThat(calls.get(i).result()).isEqualTo("call " + i));
        assertThat(bench.endpoint.progress().answered.get()).isEqualTo(calls.size());
    }
}
