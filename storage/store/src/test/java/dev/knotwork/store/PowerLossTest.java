package dev.knotwork.store;

import static dev.knotwork.store.Samples.TINY;
import static dev.knotwork.store.Samples.fill;
import static dev.knotwork.store.Samples.key;
import static dev.knotwork.store.Samples.value;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.store.ResultStore.Part;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Power loss is safe if a checkpoint's bytes are synced before it is named, and if no other bytes matter. */
class PowerLossTest {
    @TempDir
    Path dir;

    @Test
    void aCheckpointIsSyncedBeforeItIsNamed() throws IOException {
        Path folder = dir.resolve("store");
        List<Part> parts;
        try (Recording recording = new Recording();
                ResultStore store = ResultStore.open(folder, TINY)) {
            recording.enable("jdk.FileWrite").withoutThreshold().with("throttle", "off");
            recording.enable("jdk.FileForce").withoutThreshold();
            recording.start();
            fill(store, 0, 3_000);
            parts = store.checkpoint(3_000);
            recording.dump(dir.resolve("io.jfr"));
        }
        List<String> calls = RecordingFile.readAllEvents(dir.resolve("io.jfr")).stream()
                .sorted(Comparator.comparing(RecordedEvent::getEndTime))
                .map(event -> event.getEventType().getLabel() + " " + event.getString("path"))
                .toList();

        Stream<Path> data = parts.subList(0, parts.size() - 1).stream().map(Part::file);
        for (Path file : Stream.concat(data, Stream.of(folder.resolve("draft"))).toList()) {
            // The folder is synced once before the rename and once after it.
            assertThat(calls.subList(calls.lastIndexOf("File Write " + file), calls.size()))
                    .containsSubsequence("File Force " + file, "File Force " + folder, "File Force " + folder);
        }
    }

    @Test
    void whateverWasWrittenAfterTheCheckpointMayBeGarbage() throws IOException {
        Path crashed = dir.resolve("crashed");
        try (ResultStore store = ResultStore.open(dir.resolve("store"), TINY)) {
            fill(store, 0, 3_000);
            List<Part> parts = store.checkpoint(2_999);
            // Merges replace the checkpoint's runs, whose files must stay all the same.
            fill(store, 3_000, 9_000);
            Samples.copy(parts, crashed);
        }
        byte[] garbage = new byte[5_000];
        new SplittableRandom(1).nextBytes(garbage);
        Files.write(crashed.resolve("draft"), garbage);
        try (Stream<Path> files = Files.list(dir.resolve("store"))) {
            for (Path file : files.toList()) {
                Path twin = crashed.resolve(file.getFileName());
                String name = file.getFileName().toString();
                if (name.startsWith("log-") || (name.startsWith("run-") && !Files.exists(twin))) {
                    Files.write(twin, garbage, CREATE, APPEND);
                }
            }
        }

        try (ResultStore store = ResultStore.open(crashed, TINY)) {
            assertThat(store.openedAt()).isEqualTo(2_999);
            assertThat(store.count()).isEqualTo(3_000);
            assertThat(store.get(key(3_000))).isNull();
            fill(store, 3_000, 9_000);
            for (int number = 0; number < 9_000; number++) {
                assertThat(store.get(key(number))).isEqualTo(value(number));
            }
            Samples.verify(store, crashed);
        }
    }

    @Test
    void aCrashDuringTheVeryFirstCheckpointLeavesANewStore() throws IOException {
        Files.write(dir.resolve("draft"), new byte[3]);
        try (ResultStore store = ResultStore.open(dir, TINY)) {
            assertThat(store.openedAt()).isEqualTo(-1);
        }
    }
}
