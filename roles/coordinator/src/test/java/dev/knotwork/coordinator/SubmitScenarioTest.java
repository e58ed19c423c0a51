package dev.knotwork.coordinator;

import static dev.knotwork.coordinator.Network.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.coordinator.control.CensusResult;
import dev.knotwork.coordinator.control.Control;
import dev.knotwork.coordinator.shard.Shard;
import dev.knotwork.protocol.AuditEvent;
import dev.knotwork.protocol.Caller;
import dev.knotwork.protocol.NodeMessage.LongestCall;
import dev.knotwork.protocol.NodeMessage.Query;
import dev.knotwork.protocol.NodeMessage.Reply;
import dev.knotwork.protocol.NodeMessage.Report;
import dev.knotwork.protocol.NodeMessage.StartMain;
import dev.knotwork.protocol.NodeMessage.Vitals;
import dev.knotwork.protocol.Pulse;
import dev.knotwork.protocol.RunMessage.Accepted;
import dev.knotwork.protocol.RunMessage.Ending;
import dev.knotwork.protocol.RunMessage.Goodbye;
import dev.knotwork.protocol.RunMessage.Open;
import dev.knotwork.protocol.RunSummary;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Status.State;
import dev.knotwork.protocol.SubmittedRun;
import dev.knotwork.protocol.SubmittedRun.Exit;
import dev.knotwork.protocol.SubmittedRun.Fetched;
import dev.knotwork.protocol.SubmittedRun.Request;
import dev.knotwork.protocol.SubmittedRun.Stored;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.UserMessage.Denied;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.store.forget.Forget;
import dev.knotwork.store.forget.ShardOrder;
import dev.knotwork.values.Jdk;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The control leader keeps one attempt of a submitted run going, and keeps what just one of them has left. */
class SubmitScenarioTest extends Scenario implements Forget.Leader {
    private static final Caller ANN = new Caller(Caller.Kind.USER, "ann", "a1");
    private static final Caller BOB = new Caller(Caller.Kind.USER, "bob", "b1");
    private static final Request REQUEST = new Request(new Stored(key(100), 5), Jdk.HERE);

    private final List<Probe> workers = new ArrayList<>();
    private StartMain first;
    private long census;

    @BeforeEach
    void submitOne() throws IOException {
        startHubs(2);
        addWorkers(2);
        submit(ANN, RUN);
        first = onlyOrder();
    }

    @Test
    void itIsOneRunOfItsSubmitterAndEndsOnlyWhenItsOutputIsKept() throws IOException {
        say(open(first), job(first.attempt(), 0, 3, false), new Goodbye(first.attempt(), Ending.FINISHED, false));

        assertThat(query(Status.Run[].class, "runs"))
                .singleElement()
                .extracting(Status.Run::id, Status.Run::user, Status.Run::state, Status.Run::accepted)
                .containsExactly("0000000000000abc", "ann", State.RUNNING, 3L);
        end(first, 0, 1);
        assertThat(query(Status.Run[].class, "runs"))
                .extracting(Status.Run::state)
                .containsExactly(State.FINISHED);
    }

    @Test
    void itsCallsAreListedUnderItsOwnId() throws IOException {
        open(first);
        Vitals vitals = new Vitals(0, 0, new LongestCall("f", "", first.attempt(), 1), Pulse.SOUND, List.of());
        say(workers.getFirst(), new Report("w0", 1, 1, 0, 0, 1, vitals, List.of()));
        network.run(1100);

        assertThat(query(Status.class, "status")
                        .workers()
                        .getFirst()
                        .longestCall()
                        .run())
                .isEqualTo("0000000000000abc");
    }

    @Test
    void statusHasTheWorkerThatHostsItAndKeepsItsArgumentsFromOthers() throws IOException {
        open(first);
        Vitals vitals = new Vitals(0, 0, new LongestCall("f", "Acme", first.attempt(), 1), Pulse.SOUND, List.of());
        say(workers.getFirst(), new Report("w0", 1, 1, 0, 0, 1, vitals, List.of()));
        network.run(1100);

        assertThat(first.worker()).isEqualTo("w0");
        assertThat(query(Status.class, "status").workers().getFirst().mains()).isEqualTo(1);
        assertThat(ask(new Caller(Caller.Kind.USER, "ann", "1"), "status").text())
                .contains("Acme");
        assertThat(ask(new Caller(Caller.Kind.USER, "bob", "1"), "status").text())
                .contains("w0")
                .doesNotContain("Acme");
    }

    @Test
    void answersThatAnEarlierAttemptSavedAreNoPartOfTheRate() throws IOException {
        finishCalls(first, 450);
        assertThat(query(Status.Run[].class, "runs")[0].callsPerSecond()).isPositive();
        network.run(11_000);

        finishCalls(onlyOrder(), 460);

        Status.Run run = query(Status.Run[].class, "runs")[0];
        assertThat(run.finished()).isEqualTo(460);
        assertThat(run.callsPerSecond()).isBetween(1.0, 10.0);
    }

    private void finishCalls(StartMain order, int count) {
        say(open(order), job(order.attempt(), 0, 1000, false));
        for (int index = 0; index < count; index++) {
            workers.getFirst().send(new Answer(order.attempt(), new Ticket(0, index), new byte[1]));
        }
        network.run(1000);
    }

    @Test
    void anAttemptThatThawsChangesNothing() throws IOException {
        Probe frozen = open(first);
        network.run(11_000);
        StartMain second = onlyOrder();
        assertThat(second.worker()).isNotEqualTo(first.worker());
        changeLeader();

        say(frozen, job(first.attempt(), 0, 1, false));
        end(first, 0, 1);

        assertThat(frozen.take(Accepted.class)).isEmpty();
        assertThat(frozen.take(Denied.class)).isNotEmpty();
        assertThat(counts(first)).isFalse();
        assertThat(fetched().exit()).isNull();
        end(second, 0, 2);
        end(first, 0, 1);
        end(second, 0, 3);
        assertThat(fetched().exit()).isEqualTo(exit(0, 2));
    }

    @Test
    void anAttemptOutlastsAnElectionAndIsNotOrderedAgain() throws IOException {
        open(first);
        changeLeader();
        beatFor(30);

        assertThat(counts(first)).isTrue();
        assertThat(orders()).isEmpty();
    }

    @Test
    void aMainThatHasGoneIsReplacedAlthoughItsWorkerSpeaksForIt() throws IOException {
        open(first).link.close();
        beatFor(7);

        assertThat(orders()).hasSize(1);
    }

    @Test
    void anOutputIsNotShownBeforeItIsDurable() throws IOException {
        controlLog.delay = 500 * MILLI;
        Probe host = client(0);
        say(host, new Query(1, SubmittedRun.ENDED, List.of("abc", first.pass(), json(exit(0, 1)))));

        assertThat(fetched().exit()).isNull();
        assertThat(host.take(Reply.class)).isEmpty();
        network.run(1100);
        assertThat(fetched().exit()).isNotNull();
    }

    @Test
    void forgettingSparesTheInputsAndThenTheOutputsUntilTheyAreDeleted() throws IOException {
        beatFor(7);
        assertThat(heldNames()).containsExactly(key(100));
        end(first, 0, 1);
        for (long run = 1; run <= 400; run++) {
            say(client(0, run), new Goodbye(run, Ending.FINISHED, true));
        }
        restartFromSnapshot();
        network.run(7000);

        assertThat(fetched().exit()).isEqualTo(exit(0, 1));
        assertThat(heldNames()).containsExactly(key(1));
        assertThat(ask(ANN, SubmittedRun.DELETE, "abc").ok()).isTrue();
        assertThat(heldNames()).isEmpty();
        restartFromSnapshot();
        assertThat(ask(SubmittedRun.FETCH, "abc").text()).contains("has been deleted");
        assertThat(query(SubmittedRun[].class, SubmittedRun.LIST)).isEmpty();
    }

    @Test
    void aProgramsOwnFailureIsFinal() throws IOException {
        say(open(first), new Goodbye(first.attempt(), Ending.FAILED, false));
        end(first, 137, 1);

        assertThat(fetched().exit()).isEqualTo(exit(137, 1));
    }

    @Test
    void aMainThatIsKilledIsTriedThreeTimes() throws IOException {
        ask(bearerOf(first), "cancel", Long.toHexString(first.attempt()));
        end(first, 143, 1);
        end(onlyOrder(), 134, 2);
        end(onlyOrder(), 143, 3);

        assertThat(fetched().exit()).isEqualTo(exit(143, 3));
        assertThat(state()).isEqualTo(State.FAILED);
    }

    @Test
    void drainsAreFreeButLossesFailARunInTheEnd() throws IOException {
        StartMain order = first;
        for (int drain = 0; drain < 20; drain++) {
            ask(SubmittedRun.RETURNED, "abc", order.pass());
            order = onlyOrder();
        }
        network.run(140_000);

        assertThat(state()).isEqualTo(State.FAILED);
        assertThat(fetched().submitted().note()).matches("Attempt 32 on w. was lost.");
    }

    @Test
    void onlyItsOwnerOrAnOperatorMayActOnIt() throws IOException {
        for (Caller stranger : List.of(BOB, new Caller(Caller.Kind.WORKER, Caller.WORKERS, ""))) {
            for (String verb : List.of("cancel", SubmittedRun.FETCH, SubmittedRun.DELETE)) {
                assertThat(ask(stranger, verb, "abc").text()).contains("belongs to ann");
            }
            Probe probe = as(stranger, 0);
            say(probe, new Open(first.attempt(), "", ""));
            assertThat(probe.take(Denied.class)).hasSize(1);
        }
        assertThat(ask(ANN, SubmittedRun.DELETE, "abc").text()).contains("has not ended");

        ask(ANN, "cancel", "abc");

        assertThat(state()).isEqualTo(State.CANCELLED);
        assertThat(counts(first)).isFalse();
        assertThat(orders()).isEmpty();
    }

    @Test
    void aPassGivesItsUsersRightsAndNoMoreForAsLongAsItsAttemptLasts() throws IOException {
        say(as(BOB, 0), new Open(1, "", ""));
        say(as(bearerOf(first), 0), new Open(2, "further", first.pass()));
        Probe intruder = as(bearerOf(first), 1);
        say(intruder, new Open(1, "", ""));

        assertThat(intruder.take(Denied.class)).hasSize(1);
        assertThat(ask(Caller.operator(first.pass()), "cancel", "1").ok()).isFalse();
        assertThat(query(RunSummary.class, "run", "2").run().user()).isEqualTo("ann");
        ask(SubmittedRun.RETURNED, "abc", first.pass());
        assertThat(query(RunSummary.class, "run", "2").run().state()).isEqualTo(State.CANCELLED);
        assertThat(ask(bearerOf(first), "cancel", "abc").ok()).isFalse();
    }

    @Test
    void manyRunsOfOneUserKeepNobodyElseWaitingAndEndWhenThatUserIsRevoked() throws IOException {
        for (long run = 1; run < 12; run++) {
            submit(ANN, run << 32);
        }
        assertThat(orders()).hasSize(7);
        submit(BOB, 99L << 32);
        assertThat(orders()).hasSize(1);

        assertThat(ask("revoke", "ann", "").ok()).isTrue();

        assertThat(query(Status.Run[].class, "runs"))
                .hasSize(13)
                .allMatch(run -> run.state() == (run.user().equals("bob") ? State.RUNNING : State.CANCELLED));
    }

    @Test
    void noMangledQueryHarmsTheLeader() throws IOException {
        Random random = new Random(1);
        List<String> verbs = List.of(SubmittedRun.SUBMIT, SubmittedRun.ENDED, SubmittedRun.ALIVE, SubmittedRun.FETCH);
        List<String> words =
                List.of("abc", first.pass(), json(REQUEST), json(exit(0, 1)), "null", "{}", "{\"outputs\":{}}");
        for (int round = 0; round < 300; round++) {
            List<String> some = new ArrayList<>(List.of("abc"));
            for (int left = random.nextInt(3); left > 0; left--) {
                StringBuilder word = new StringBuilder(words.get(random.nextInt(words.size())));
                some.add((random.nextBoolean() ? word : word.deleteCharAt(random.nextInt(word.length()))).toString());
            }
            ask(verbs.get(random.nextInt(verbs.size())), some.toArray(String[]::new));
        }
        restartFromSnapshot();

        assertThat(query(SubmittedRun[].class, SubmittedRun.LIST)).hasSize(1);
    }

    @Test
    void everyReservedRequestIsRefusedToAllOthersAlsoWhileAHubOrALeaderStarts() throws IOException {
        end(first, 0, 1);
        ask("revoke", "ann", "a2");
        List<Caller> others = List.of(
                ANN,
                BOB,
                new Caller(Caller.Kind.USER, Caller.SHARED, "c1"),
                new Caller(Caller.Kind.WORKER, Caller.WORKERS, "ann"),
                bearerOf(first),
                new Caller(Caller.Kind.UNNAMED, "ann", ""));
        Query[] reserved = {
            new Query(1, SubmittedRun.FETCH, List.of("abc")),
            new Query(2, SubmittedRun.DELETE, List.of("abc")),
            new Query(3, "cancel", List.of("abc")),
            new Query(4, "revoke", List.of("bob", "")),
            new Query(5, "share", List.of("bob", "2"))
        };
        for (String starting : List.of("nothing", "leader", "hub")) {
            if (!starting.equals("nothing")) {
                elect(-1);
            }
            if (starting.equals("hub")) {
                hubs.forEach(Network.Node::kill);
                hubs.clear();
                startHubs(1);
            }
            List<Probe> probes = others.stream().map(other -> as(other, 0)).toList();
            probes.forEach(probe -> say(probe, reserved));
            elect(1);
            network.run(2000);

            for (Probe probe : probes) {
                List<Reply> replies = probe.take(Reply.class);
                assertThat(replies).as(starting).noneMatch(Reply::ok);
                assertThat(replies.size() == reserved.length
                                || !probe.take(Denied.class).isEmpty())
                        .isTrue();
            }
            assertThat(fetched().exit()).isEqualTo(exit(0, 1));
        }
        assertThat(ask(new Caller(Caller.Kind.USER, "ann", "a2"), SubmittedRun.DELETE, "abc")
                        .ok())
                .isTrue();
    }

    @Test
    void revokingAUserListsAndAuditsEachSubmittedRunThatItCancels() throws IOException {
        assertThat(query(Boolean.class, "knows", "ann")).isTrue();
        assertThat(query(Boolean.class, "knows", "anne")).isFalse();
        assertThat(query(Status.Run[].class, "revoke", "ann", ""))
                .extracting(Status.Run::id)
                .containsExactly("0000000000000abc");
        assertThat(query(AuditEvent[].class, "audit", "0"))
                .extracting(AuditEvent::subject)
                .containsExactly("ann", "run 0000000000000abc of ann");
    }

    @Test
    void aFailureThatTheProgramChoseIsFinalWithoutItsGoodbye() throws IOException {
        ask(SubmittedRun.EXITED, "abc", first.pass(), json(exit(3, 1)));

        assertThat(fetched().exit()).isEqualTo(exit(3, 1));
    }

    @Test
    void anUnfitWorkerRestsAndCostsTheRunNothing() throws IOException {
        StartMain order = first;
        for (int round = 0; round < 7; round++) {
            ask(SubmittedRun.UNFIT, "abc", order.pass(), "no room");
            ask(SubmittedRun.UNFIT, "abc", onlyOrder().pass(), "no room");
            assertThat(orders()).isEmpty();
            assertThat(state()).isEqualTo(State.WAITING);
            network.run(15_000);
            order = onlyOrder();
        }
    }

    private void addWorkers(int count) {
        for (int i = 0; i < count; i++) {
            workers.add(worker(i));
        }
        network.run(100);
    }

    private void submit(Caller user, long run) throws IOException {
        Probe submitter = as(user, 0);
        Query order = new Query(1, SubmittedRun.SUBMIT, List.of(Long.toHexString(run), json(REQUEST)));
        say(submitter, new Open(run, "night", ""), order, order, new Goodbye(run, Ending.FAILED, false));
        assertThat(submitter.take(Reply.class)).hasSize(2).allMatch(Reply::ok);
        submitter.link.close();
    }

    private List<StartMain> orders() {
        network.run(500);
        return workers.stream()
                .flatMap(worker -> worker.take(StartMain.class).stream())
                .toList();
    }

    private StartMain onlyOrder() {
        List<StartMain> orders = orders();
        assertThat(orders).hasSize(1);
        return orders.getFirst();
    }

    private static Caller bearerOf(StartMain order) {
        return new Caller(Caller.Kind.WORKER, Caller.WORKERS, order.pass());
    }

    private Probe open(StartMain order) {
        Probe main = as(bearerOf(order), 0);
        say(main, new Open(order.attempt(), "", order.pass()));
        return main;
    }

    private boolean counts(StartMain order) throws IOException {
        return query(Boolean.class, SubmittedRun.ALIVE, "abc", order.pass());
    }

    private void beatFor(int seconds) throws IOException {
        for (int second = 0; second < seconds; second++) {
            counts(first);
            network.run(1000);
        }
    }

    private void end(StartMain order, int status, int outputs) throws IOException {
        ask(SubmittedRun.ENDED, "abc", order.pass(), json(exit(status, outputs)));
    }

    private static Exit exit(int status, int outputs) {
        return new Exit(status, new Stored(key(outputs), 1), true);
    }

    private Fetched fetched() throws IOException {
        return query(Fetched.class, SubmittedRun.FETCH, "abc");
    }

    private State state() throws IOException {
        return fetched().submitted().run().state();
    }

    private void changeLeader() {
        elect(1);
        network.run(1500);
    }

    private List<Key> heldNames() throws IOException {
        AtomicReference<CompletableFuture<CensusResult>> result = new AtomicReference<>();
        give(new ShardOrder.Retire(++census, 1));
        controls.forEach(node ->
                node.execute(() -> ((Control) node.endpoint).takeCensus(census).ifPresent(result::set)));
        network.run(200);
        assertThat(result.get().getNow(null).obstacle()).isNull();
        give(new ShardOrder.Fence(census));
        network.run(1000);
        return result.get().join().names();
    }

    private void give(ShardOrder<?> order) throws IOException {
        store().forget(this, InstantSource.system(), 1 << 20).carryOut(order);
    }

    @Override
    public void append(byte[] entry) {
        shardLog.apply(entry);
    }

    @Override
    public void shutOutOldHubs() {
        shards.forEach(node -> node.execute(((Shard) node.endpoint)::shutOutOldHubs));
        network.run(1);
    }

    private static String json(Object value) throws IOException {
        return new ObjectMapper().writeValueAsString(value);
    }
}
