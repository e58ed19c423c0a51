package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.knotwork.protocol.RunMessage.Cancel;
import dev.knotwork.protocol.RunMessage.Open;
import dev.knotwork.protocol.Status;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The ledger's entries and checkpoints, written by a real leader. */
class ControlReplicaTest extends Scenario {
    private final List<byte[]> entries = new ArrayList<>();

    @TempDir
    Path dir;

    @BeforeEach
    void acceptSomeJobs() {
        startHubs(1);
        say(client(0, RUN), job(RUN, 0, 3, false), job(RUN, 1, 2, false));
        ledger.snapshot().forEach(entries::add);
    }

    @Test
    void aCheckpointOpensToTheSameLedger() throws IOException {
        byte[] first = Files.readAllBytes(checkpoint());
        ControlReplica reopened = open();
        assertThat(reopened.openedAt()).isEqualTo(9);
        reopened.checkpoint(12);
        Path again = reopened.checkpoint(12).getFirst().file();
        assertThat(again).hasBinaryContent(first);
        assertThat(dir.toFile().list()).containsExactly("ledger-12");
    }

    @Test
    void everyDamagedOrMissingByteIsNoticed() throws IOException {
        Path file = checkpoint();
        byte[] good = Files.readAllBytes(file);
        for (int i = 0; i < good.length; i++) {
            byte[] bad = good.clone();
            bad[i] ^= 4;
            for (byte[] damaged : List.of(bad, Arrays.copyOf(good, i))) {
                Files.write(file, damaged);
                assertThatThrownBy(this::open).isInstanceOf(IOException.class);
            }
        }
    }

    @Test
    void oldRunsAreForgottenButNeverOneWithJobs() throws IOException {
        for (long run = 1; run <= 400; run++) {
            Probe client = client(0);
            say(client, new Open(run, "short", "bob"), new Cancel(run));
            client.link.close();
        }
        elect(1);
        network.run(600);
        assertThat(query(Status.Run[].class, "runs"))
                .hasSize(301)
                .filteredOn(run -> run.state() != Status.State.CANCELLED)
                .extracting(Status.Run::accepted)
                .containsExactly(5L);
    }

    private Path checkpoint() throws IOException {
        ControlReplica replica = open();
        assertThat(entries).hasSize(13);
        for (byte[] entry : entries) {
            replica.apply(0, ByteBuffer.wrap(entry));
        }
        return replica.checkpoint(9).getFirst().file();
    }

    private ControlReplica open() throws IOException {
        return new ControlReplica(dir, controlLog, null, null);
    }
}
