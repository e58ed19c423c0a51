package dev.knotwork.store.index;

import static dev.knotwork.store.index.NextTable.LEAST_CAPACITY;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class NextTableTest {
    @Test
    void aPreparedTableIsTakenOnceAndStartsWhereItIsAskedTo() {
        try (NextTable next = new NextTable()) {
            next.prepare(LEAST_CAPACITY);
            try (RecentTable first = next.take(10, 77);
                    RecentTable second = next.take(10, 88)) {
                assertThat(first.capacity()).isEqualTo(LEAST_CAPACITY);
                assertThat(first.start()).isEqualTo(77);
                assertThat(first.count()).isZero();
                assertThat(second.capacity()).isEqualTo(10);
            }
        }
    }

    @Test
    void oneThatTurnsOutTooSmallIsReplaced() {
        try (NextTable next = new NextTable()) {
            next.prepare(LEAST_CAPACITY);
            try (RecentTable table = next.take(LEAST_CAPACITY + 1, 0)) {
                assertThat(table.capacity()).isEqualTo(LEAST_CAPACITY + 1);
            }
        }
    }
}
