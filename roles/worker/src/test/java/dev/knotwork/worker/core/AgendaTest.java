package dev.knotwork.worker.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Items that are held back for memory go on when it is free, although no turn offers them again. */
class AgendaTest {
    private final TestWorker worker = new TestWorker();

    @Test
    void aMapThatFoundNoMemoryInOneTurnGoesOnInTheNext() {
        Items map = offered();
        worker.run.fill();
        assertThat(map.turns).isZero();

        map.hasRoom = true;
        worker.run.fill();
        assertThat(map.turns).isPositive();
    }

    @Test
    void itsRunWaitsForMemoryOnlyUntilItsItemsAreTaken() {
        Items map = offered();
        worker.run.fill();
        assertThat(worker.run.waitsForMemory()).isTrue();

        map.abandon();
        worker.run.fill();
        assertThat(worker.run.waitsForMemory()).isFalse();
        assertThat(worker.run.agenda.isEmpty()).isTrue();
    }

    @Test
    void mapsThatStillLackMemoryDoNotHideOneThatHasIt() {
        List<Items> maps = Stream.generate(this::offered).limit(100).toList();
        worker.run.fill();

        maps.getLast().hasRoom = true;
        maps.forEach(_ -> worker.run.fill());
        assertThat(maps).filteredOn(map -> map.turns > 0).containsExactly(maps.getLast());
    }

    private Items offered() {
        Items map = new Items(worker.parent());
        worker.run.agenda.add(map, List.of());
        return map;
    }

    private static final class Items extends MapItems {
        boolean hasRoom;
        int turns;
        private int left = 10;

        Items(Attempt frame) {
            super(frame);
        }

        @Override
        protected int remaining() {
            return left;
        }

        @Override
        protected int admissible() {
            return hasRoom ? left : 0;
        }

        @Override
        protected int requestsPerTurn() {
            return 1;
        }

        @Override
        protected int queuedTurns() {
            return turns;
        }

        @Override
        protected void queueTurn() {
            turns++;
        }

        @Override
        protected void abandon() {
            left = 0;
        }
    }
}
