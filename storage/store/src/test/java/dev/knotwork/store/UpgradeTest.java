package dev.knotwork.store;

import static dev.knotwork.store.Samples.TINY;
import static dev.knotwork.store.Samples.key;
import static dev.knotwork.store.Samples.value;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens a store that the release with format 3 wrote: results 0 to 1,999, of which all below 300 but 7 are forgotten. */
class UpgradeTest {
    @TempDir
    Path dir;

    @BeforeEach
    void unpack() throws IOException {
        try (ZipInputStream zip = new ZipInputStream(getClass().getResourceAsStream("/format-3.zip"))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                Files.copy(zip, dir.resolve(entry.getName()));
            }
        }
    }

    @Test
    void itOpensWholeAndOnlyTheFirstOpeningRewritesIt() throws IOException {
        List<Path> old = runs();

        assertWhole();
        assertThat(runs()).isNotEmpty().doesNotContainAnyElementsOf(old);
        assertWhole();
    }

    @Test
    void anUpgradeThatStopsHalfWayGoesOn() throws IOException {
        List<Path> old = runs();
        Path hidden = Files.move(old.get(old.size() / 2), dir.resolve("hidden"));
        assertThatThrownBy(() -> ResultStore.open(dir, TINY)).hasMessageContaining("is missing");
        assertThat(runs()).anyMatch(old::contains).anyMatch(run -> !old.contains(run));

        Files.move(hidden, old.get(old.size() / 2));

        assertWhole();
    }

    private void assertWhole() throws IOException {
        try (ResultStore store = ResultStore.open(dir, TINY)) {
            assertThat(store.openedAt()).isEqualTo(2_010);
            assertThat(store.marks().ticket()).isEqualTo(5);
            assertThat(store.log().infos()).as("files that may go unread").noneMatch(file -> file.plain());
            for (int number = 0; number < 2_100; number++) {
                boolean kept = number == 7 || (number >= 300 && number < 2_000);
                assertThat(store.get(key(number))).isEqualTo(kept ? value(number) : null);
            }
            Samples.verify(store, dir);
        }
    }

    private List<Path> runs() throws IOException {
        try (Stream<Path> files = Files.list(dir)) {
            return files.filter(file -> file.getFileName().toString().startsWith("run-"))
                    .sorted()
                    .toList();
        }
    }
}
