package dev.knotwork.coordinator;

import static dev.knotwork.coordinator.Network.MILLI;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.KeyMessage.Saved;
import dev.knotwork.protocol.NodeMessage.Query;
import dev.knotwork.protocol.NodeMessage.Reply;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.protocol.WorkMessage.Demand;
import dev.knotwork.values.DiskReserve;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Accepted calls get no further, and the status says where they are. */
class StandstillScenarioTest extends Scenario {
    private Probe worker;

    @BeforeEach
    void start() {
        startHubs(1);
        worker = worker(0);
    }

    @Test
    void savingPausesBeforeTheDisksAreFullAndGoesOnWithRoom() throws IOException {
        say(client(0, RUN), job(RUN, 0, 1, false));
        long kept = DiskReserve.ownPartOf(100L << 30);
        long room = 20 << 20;
        freeDisk = kept + room;
        network.run(2100);
        for (int i = 0; i < 400; i++) {
            worker.send(new Commit(key(i), new byte[100_000]));
        }
        for (int i = 0; i < 300; i++) {
            network.run(100);
            freeDisk = kept + room - 100_000 * store().count();
        }
        assertThat(freeDisk - kept).isBetween(-room / 4, room / 4);
        assertThat(standstills()).singleElement().asString().contains("paused", "forget");
        assertThat(ask("cancel", "abc").ok()).isTrue();

        freeDisk = 50L << 30;
        network.run(3000);
        assertThat(worker.take(Saved.class)).hasSize(400);
        assertThat(standstills()).isEmpty();
    }

    @Test
    void aShardThatNoLongerHearsTheControlLeaderGoesByItsOwnDisk() {
        freeDisk = 0;
        network.run(2100);
        say(worker, new Commit(KEY, new byte[1]));
        controls.getFirst().hang();
        network.run(7000);
        assertThat(store().count()).isZero();
        freeDisk = 50L << 30;
        network.run(2000);
        assertThat(store().count()).isOne();
    }

    @Test
    void aShardThatSavesNothingIsNamed() throws IOException {
        shardLog.delay = 15_000 * MILLI;
        say(worker, new Commit(KEY, new byte[1]));
        network.run(5000);
        assertThat(standstills()).isEmpty();
        network.run(6000);
        assertThat(standstills()).singleElement().asString().contains("shard 0: c0 has saved none");
        network.run(5000);
        assertThat(standstills()).isEmpty();
    }

    @Test
    void theLastFiguresOfAStuckShardAreNotShown() throws IOException {
        say(worker, new Commit(KEY, new byte[1]));
        assertThat(query(Status.class, "status").shards().getFirst().results()).isOne();
        shards.getFirst().hang();
        network.run(6000);
        Probe client = client(0);
        client.send(new Query(1, "status", List.of()));
        network.run(2000);
        Status status =
                new ObjectMapper().readValue(client.take(Reply.class).getFirst().text(), Status.class);
        assertThat(status.shards()).containsExactly(new Status.Shard(0, "", 0, 0, 0));
        assertThat(status.standstills()).singleElement().asString().contains("shard 0: c0 has not reported");
    }

    @Test
    void callsThatNoSlotTakesUpAreNoticed() throws IOException {
        network.run(20_000);
        say(client(0, RUN), job(RUN, 0, 2, false));
        say(worker, new Demand(RUN, 2, 0, true, 0));
        assertThat(standstills()).isEmpty();
        network.run(12_000);
        assertThat(standstills()).singleElement().asString().startsWith("2 accepted calls have stood still");
        say(worker, new Answer(RUN, new Ticket(0, 0), new byte[1]));
        assertThat(standstills()).isEmpty();
    }

    private List<String> standstills() throws IOException {
        return query(Status.class, "status").standstills();
    }
}
