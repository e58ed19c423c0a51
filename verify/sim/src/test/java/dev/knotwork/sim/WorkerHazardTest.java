package dev.knotwork.sim;

import static dev.knotwork.sim.net.Clock.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.sim.program.Program;
import dev.knotwork.sim.program.Programs;
import dev.knotwork.sim.program.Script;
import dev.knotwork.sim.program.Script.Call;
import dev.knotwork.sim.program.Sum;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Hazards in a worker's scheduler, each forced by a hub that the test plays. */
class WorkerHazardTest {
    private static final String WORKER = "worker-0";

    private static Message granted(long id, boolean suspect) {
        return new KeyMessage.Granted(Program.keyOf(id), suspect ? CrashCount.OVER_LIMIT : CrashCount.NONE);
    }

    private static List<Task> given(List<Message> messages) {
        return messages.stream()
                .flatMap(
                        message -> message instanceof WorkMessage.Tasks tasks ? tasks.tasks().stream() : Stream.empty())
                .toList();
    }

    @Test
    void aLentCallThatComesBackIsClaimedAtOnce() {
        Puppet hub = new Puppet(Programs.tree(1000, 1, MILLIS));
        hub.tell(WORKER, Puppet.task(0));
        hub.tell(WORKER, granted(0, false));
        Message give = new WorkMessage.Give(Puppet.RUN, 200);
        long lent = Program.idOf(
                given(hub.tell(WORKER, give, give, give, give)).getFirst().arguments());
        Message[] heldElsewhere = LongStream.rangeClosed(1, 1000)
                .mapToObj(id -> new KeyMessage.Wait(Program.keyOf(id)))
                .toArray(Message[]::new);
        hub.saysWait = true;
        List<Message> meanwhile = hub.tell(WORKER, heldElsewhere);
        hub.world.clock.pass(20 * MILLIS);
        Message claim = new KeyMessage.Claim(Program.keyOf(lent));

        assertThat(meanwhile).isNotEmpty().doesNotContain(claim);
        assertThat(hub.tell(WORKER, Puppet.task(lent))).contains(claim);
    }

    @Test
    void aFailureIsAnsweredWithReleaseInCaseAClaimHasCrossedIt() {
        Puppet hub = new Puppet(Programs.chain(0, MILLIS));
        hub.tell(WORKER, Puppet.task(0));

        assertThat(hub.tell(WORKER, new KeyMessage.Failed(Program.keyOf(0), Sum.FLAKE)))
                .contains(new KeyMessage.Release(Program.keyOf(0), CrashCount.NONE));
    }

    @Test
    void aCycleBrokenAtALockHolderEndsThoughItsThreadRunsTheCallee() {
        Puppet hub = new Puppet(id -> Script.of(new Call(id + 1, id == 0)));
        hub.tell(WORKER, Puppet.task(0, 1));
        hub.tell(WORKER, granted(0, false));
        hub.tell(WORKER, granted(1, false));

        assertThat(hub.tell(WORKER, new WorkMessage.Break(Program.keyOf(0), Program.keyOf(1), "a cycle")))
                .hasAtLeastOneElementOfType(KeyMessage.Fail.class);
    }

    @Test
    void anIsolatedCallKeepsItsClaimAndItsWorkerClaimsItsCallees() {
        Puppet hub = new Puppet(Programs.chain(1, MILLIS));
        hub.tell(WORKER, Puppet.task(0));
        hub.tell(WORKER, granted(0, true));

        List<Message> sent = hub.tell(WORKER, new WorkMessage.Give(Puppet.RUN, 50));
        assertThat(given(sent)).isEmpty();
        assertThat(sent).doesNotHaveAnyElementsOfTypes(KeyMessage.Release.class);
        hub.world.clock.pass(1000 * MILLIS);
        assertThat(hub.tell(WORKER, granted(1, false))).hasAtLeastOneElementOfType(KeyMessage.Commit.class);
    }
}
