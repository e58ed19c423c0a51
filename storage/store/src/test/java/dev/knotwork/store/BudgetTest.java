package dev.knotwork.store;

import static dev.knotwork.store.Samples.key;
import static dev.knotwork.store.Samples.value;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.store.base.Limits;
import dev.knotwork.store.forget.Directives;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A store whose filters alone are ten times their budget, with a log of 500 files. */
@EnabledOnOs(OS.LINUX)
class BudgetTest {
    private static final int RESULTS = 500_000;
    private static final Limits LIMITS = new Limits(1, 20_000, 1 << 30, 70_000, 2 * RESULTS / 10, 8, 0);
    private static final int PAGE_BYTES = 4096;

    @TempDir
    Path dir;

    @Test
    void itRestartsServesAndForgetsWithinItsMemoryAndOpenFiles() throws IOException {
        try (ResultStore store = ResultStore.open(dir, LIMITS)) {
            Samples.fill(store, 0, RESULTS);
            store.checkpoint(RESULTS);
            assertWithinBudget();
        }
        try (ResultStore store = ResultStore.open(dir, LIMITS)) {
            assertServesFrom(store, 0);
            assertThat(store.apply(RESULTS + 1, Samples.entry(0, 1_000, RESULTS)))
                    .hasSize(1_000);

            long index = RESULTS + 2;
            long before = Samples.diskBytes(dir);
            for (byte[] entry : Directives.forgetting(1, RESULTS / 2, Set.of())) {
                store.apply(index++, ByteBuffer.wrap(entry));
            }
            store.checkpoint(index);
            assertServesFrom(store, RESULTS / 2);
            assertThat(Samples.diskBytes(dir)).isLessThan(before * 3 / 4);
        }
    }

    private void assertServesFrom(ResultStore store, int first) throws IOException {
        for (int number = 0; number < 2 * RESULTS; number += 7) {
            assertThat(store.get(key(number))).isEqualTo(number >= first && number < RESULTS ? value(number) : null);
        }
        assertWithinBudget();
    }

    /** Filters in memory are mappings of the store's files, each rounded up to whole pages. */
    private void assertWithinBudget() throws IOException {
        long mapped = Files.readAllLines(Path.of("/proc/self/maps")).stream()
                .filter(line -> line.contains(dir.toString()))
                .map(line -> line.split("[- ]", 3))
                .mapToLong(range -> Long.parseLong(range[1], 16) - Long.parseLong(range[0], 16) - PAGE_BYTES)
                .sum();
        assertThat(mapped).isLessThanOrEqualTo(LIMITS.filterBytes());
        assertThat(Samples.openFiles(dir)).isLessThan(16 * 13 + LIMITS.openSegments());
    }
}
