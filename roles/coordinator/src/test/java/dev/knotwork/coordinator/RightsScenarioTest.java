package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.knotwork.coordinator.control.Control;
import dev.knotwork.protocol.AuditEvent;
import dev.knotwork.protocol.Caller;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.RunMessage;
import dev.knotwork.protocol.RunMessage.Accepted;
import dev.knotwork.protocol.RunMessage.Cancel;
import dev.knotwork.protocol.RunMessage.Ending;
import dev.knotwork.protocol.RunMessage.Goodbye;
import dev.knotwork.protocol.RunMessage.Open;
import dev.knotwork.protocol.RunMessage.Opened;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.UserMessage.Denied;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RightsScenarioTest extends Scenario {
    private static final Caller ANN = user("ann", "a1");
    private static final Caller BOB = user("bob", "b1");
    private static final List<Caller> STRANGERS =
            List.of(BOB, user(Caller.SHARED, "c1"), new Caller(Caller.Kind.WORKER, Caller.WORKERS, "ann"));

    private Probe ann;

    @BeforeEach
    void openRun() {
        startHubs(2);
        ann = as(ANN, 0);
        say(ann, new Open(RUN, "night", "somebody else"), job(RUN, 0, 1, false));
    }

    @Test
    void aRunsUserComesFromTheCertificate() throws IOException {
        assertThat(run().user()).isEqualTo("ann");
    }

    @Test
    void nothingThatAStrangerSaysTouchesARun() throws IOException {
        List<RunMessage> attempts = List.of(
                new Open(RUN, "night", "ann"),
                new Cancel(RUN),
                new Goodbye(RUN, Ending.FAILED, true),
                new RunMessage.WithdrawJobs(RUN, List.of(0L)),
                new RunMessage.Expect(RUN, 99),
                job(RUN, 5, 3, true));
        for (Caller stranger : STRANGERS) {
            for (int hub = 0; hub < 2; hub++) {
                for (RunMessage attempt : attempts) {
                    Probe probe = as(stranger, hub);
                    say(probe, attempt);
                    assertThat(probe.take(RunMessage.class)).isEmpty();
                }
            }
            assertThat(ask(stranger, "cancel", "abc").text()).contains("belongs to ann");
        }
        assertThat(run())
                .extracting(Status.Run::state, Status.Run::accepted, Status.Run::expected)
                .containsExactly(Status.State.RUNNING, 1L, 0L);
        say(ann, job(RUN, 1, 1, false));
        assertThat(ann.take(Accepted.class)).hasSize(2);
        assertThat(audit()).isEmpty();
    }

    @Test
    void aStrangerSeesNeitherARunsCommandLineNorItsLog() {
        say(ann, new Open(0xdef, "bid.jar --for Acme", "ann"), job(0xdef, 0, 1, false));
        for (Caller stranger : STRANGERS) {
            assertThat(ask(stranger, "runs").text()).contains("bid.jar ...").doesNotContain("Acme");
            assertThat(ask(stranger, "logs", "def").text()).contains("belongs to ann");
        }
        for (Caller entitled : List.of(ANN, Caller.operator("olga"))) {
            assertThat(ask(entitled, "runs").text()).contains("bid.jar --for Acme");
            assertThat(ask(entitled, "logs", "def").ok()).isTrue();
        }
    }

    @Test
    void anyNameThatGetsInCanBeRevoked() {
        for (String name : List.of("Ann Smith", "J\u00fcrgen O'Neil, Jr.", "-x", "Worker", "authority")) {
            assertThat(ask("revoke", name, "").ok()).isTrue();
            assertThat(as(user(name, "1"), 0).take(Denied.class)).hasSize(1);
        }
    }

    @Test
    void theOwnerTakesOverWithAnotherCertificate() {
        Probe again = as(user("ann", "a2"), 0);
        say(again, new Open(RUN, "night", "ann"), job(RUN, 1, 1, false));
        assertThat(again.take(Opened.class)).hasSize(1);
        assertThat(again.take(Accepted.class)).hasSize(1);
    }

    @Test
    void aCancelIsRecordedOnce() throws IOException {
        assertThat(ask(ANN, "cancel", "abc").ok()).isTrue();
        say(ann, new Goodbye(RUN, Ending.CANCELLED, true));
        assertThat(audit())
                .extracting(AuditEvent::user, AuditEvent::action, AuditEvent::subject)
                .containsExactly(tuple("ann", "cancel", "run 0000000000000abc of ann"));
    }

    @Test
    void withoutUsersAnyClientCancelsButNoneIsAnOperator() {
        say(as(new Caller(Caller.Kind.UNNAMED, "cy", ""), 0), new Open(0xdef, "day", "cy"), job(0xdef, 0, 1, false));
        Caller unnamed = new Caller(Caller.Kind.UNNAMED, "bob", "");
        assertThat(ask(unnamed, "revoke", "ann", "").text()).contains("Only an operator");
        assertThat(ask(unnamed, "cancel", "def").ok()).isTrue();
        assertThat(ask(unnamed, "cancel", "abc").text()).contains("belongs to ann");
    }

    @Test
    void aRevocationAndItsRecordOutlastASnapshotAndNewHubs() throws IOException {
        assertThat(ask(BOB, "revoke", "ann", "").text()).contains("Only an operator");
        assertThat(ask("revoke", "ann", "").ok()).isTrue();
        assertThat(ann.take(Denied.class)).singleElement().asString().contains("revoked");
        assertThat(ann.closed).isTrue();

        restartFromSnapshot();
        assertThat(as(ANN, 0).take(Denied.class)).hasSize(1);
        assertThat(as(BOB, 0).take(Denied.class)).isEmpty();
        assertThat(run().state()).isEqualTo(Status.State.CANCELLED);

        ask("revoke", "ann", "a2");
        assertThat(as(ANN, 0).take(Denied.class)).hasSize(1);
        assertThat(as(user("ann", "a2"), 0).take(Denied.class)).isEmpty();
        assertThat(audit())
                .extracting(AuditEvent::number, AuditEvent::action)
                .containsExactly(tuple(1L, "revoke"), tuple(2L, "cancel"), tuple(3L, "revoke"));
    }

    @Test
    void aHubThatMayLackARevocationServesNoContentUntilItHasHeard() {
        for (boolean isNew : new boolean[] {false, true}) {
            controls.forEach(node -> node.execute(((Control) node.endpoint)::follow));
            if (isNew) {
                hubs.forEach(Network.Node::kill);
                hubs.clear();
                startHubs(1);
            }
            byte[] chunk = {1, (byte) (isNew ? 2 : 3)};
            Commit upload = new Commit(Key.ofContent(chunk), chunk);
            Probe revoked = as(ANN, 0);
            Probe sound = as(BOB, 0);
            say(revoked, upload);
            say(sound, upload);
            assertThat(revoked.take(KeyMessage.class)).isEmpty();
            assertThat(sound.take(KeyMessage.class)).isEmpty();

            elect(1);
            network.run(2000);
            assertThat(sound.take(KeyMessage.class)).hasSize(1);
            assertThat(revoked.take(KeyMessage.class)).hasSize(isNew ? 0 : 1);
            ask("revoke", "ann", "");
        }
    }

    private static Caller user(String name, String serial) {
        return new Caller(Caller.Kind.USER, name, serial);
    }

    private Status.Run run() throws IOException {
        return query(Status.Run[].class, "runs")[0];
    }

    private AuditEvent[] audit() throws IOException {
        return query(AuditEvent[].class, "audit", "0");
    }
}
