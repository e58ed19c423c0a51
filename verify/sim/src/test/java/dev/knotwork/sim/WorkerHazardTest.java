package dev.knotwork.sim;

import static dev.knotwork.sim.net.Clock.MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.CrashCount;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Loss;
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
                .flatMap(message -> message instanceof WorkMessage.Tasks tasks
                        ? Task.singles(tasks.tasks()).stream()
                        : Stream.empty())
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
    void aCallThatCameAsNewWorkGoesFirstOnceItIsKnownToHaveBeenRunning() {
        Puppet hub = new Puppet(id -> Script.of(new Script.Work(id < 100 ? 1000 * MILLIS : MILLIS / 100)));
        for (long quick = 100; quick < 200; quick++) { // These widen its window.
            hub.tell(WORKER, Puppet.task(quick));
            hub.tell(WORKER, granted(quick, false));
        }
        assertThat(hub.tell(WORKER, Puppet.task(0, 1, 2))).contains(new KeyMessage.Claim(Program.keyOf(2)));
        hub.tell(WORKER, granted(0, false), granted(1, false), granted(2, false));
        Task last = given(List.of(Puppet.task(2))).getFirst().after(Loss.NO_DEATH, Task.RUNNING);

        hub.tell(WORKER, new WorkMessage.Running(Puppet.RUN, 99, true, List.of(last)));
        hub.world.clock.pass(100 * MILLIS);

        assertThat(hub.world.liveWorkers().iterator().next().computing).containsExactly(0L, 2L);
    }

    @Test
    void aNewHubIsToldAtOnceWhichCallsAreRunning() {
        Puppet hub = new Puppet(_ -> Script.of(new Script.Work(60_000 * MILLIS)));
        hub.tell(WORKER, Puppet.task(0));
        hub.tell(WORKER, granted(0, false));
        hub.world.clock.pass(150 * MILLIS);

        List<Message> heard = hub.hangUp(WORKER);
        hub.world.await(
                5000 * MILLIS, "It did not come back", () -> heard.contains(new KeyMessage.Hold(Program.keyOf(0))));
        hub.world.clock.pass(20 * MILLIS);

        assertThat(heard).hasAtLeastOneElementOfType(WorkMessage.Running.class);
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

        assertThat(hub.tell(
                        WORKER,
                        new WorkMessage.Break(Program.FUNCTION.low(), Program.keyOf(0), Program.keyOf(1), "a cycle")))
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
