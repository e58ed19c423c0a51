package dev.knotwork.replication.folder;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Address;
import dev.knotwork.replication.link.Membership;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataFolderTest {
    @Test
    void everyLevelThatItMakesIsSynced(@TempDir Path dir) throws IOException {
        Path events = dir.resolve("events.jfr");
        try (Recording recording = new Recording()) {
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            new DataFolder(dir.resolve("a/b/c"), new Membership(List.of(new Address("c0", 1)), 0), List.of("control"))
                    .close();
            recording.dump(events);
        }

        assertThat(RecordingFile.readAllEvents(events))
                .filteredOn(event -> event.hasField("path"))
                .map(event -> Path.of(event.getString("path")).normalize())
                .contains(dir, dir.resolve("a"), dir.resolve("a/b"), dir.resolve("a/b/c"));
    }
}
