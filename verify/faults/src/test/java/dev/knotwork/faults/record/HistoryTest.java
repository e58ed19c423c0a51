package dev.knotwork.faults.record;

import static dev.knotwork.faults.record.Event.Type.FAULT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryTest {
    private static final String LINE = new Event(5, FAULT, 0, "", "", "kill").toLine();

    @TempDir
    Path dir;

    @Test
    void mergesTheFilesOfAllMachinesByTime() throws IOException {
        new Recorder(dir).note(FAULT, "two\tfields\nand lines");
        Files.writeString(Files.createDirectory(dir.resolve("other")).resolve("a.events"), LINE);

        assertThat(History.read(dir).of(FAULT)).extracting(Event::text).containsExactly("kill", "two fields and lines");
    }

    @Test
    void readsGzippedFiles() throws IOException {
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(dir.resolve("a.events.gz")))) {
            out.write(LINE.getBytes(UTF_8));
        }

        assertThat(History.read(dir).of(FAULT)).hasSize(1);
    }

    @Test
    void dropsOnlyALastLineThatWasCutShort() throws IOException {
        Files.writeString(dir.resolve("a.events"), LINE + LINE.substring(0, 9));

        assertThat(History.read(dir).of(FAULT)).hasSize(1);
    }

    @Test
    void refusesADamagedLine() throws IOException {
        Files.writeString(dir.resolve("a.events"), LINE + LINE.replace("kill", "kilt"));

        assertThatThrownBy(() -> History.read(dir)).hasMessageContaining("line 2");
    }

    @Test
    void refusesARecordWithNoLoad() {
        assertThatThrownBy(() -> History.read(dir).beginning()).hasMessageContaining("must hold one load");
    }
}
