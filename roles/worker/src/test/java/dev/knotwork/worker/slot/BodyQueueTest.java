package dev.knotwork.worker.slot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.Attempts;
import dev.knotwork.worker.core.Grants;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class BodyQueueTest {
    private final BodyQueue queue = new BodyQueue();
    private final @Nullable Object[] hand = new Object[SlotBatch.MOST_STEPS + Grants.MOST];

    @Test
    void rowsAndOtherCallsNeverWaitForEachOthersEnd() {
        Attempt first = Attempts.ofTask();
        Grants rows = Attempts.ofRows(2);
        queue.add(first);
        queue.add(Attempts.ofTask());
        queue.addRows(rows);
        queue.addRows(Attempts.ofRows(2));

        assertThat(queue.take(hand, 0, 1)).isEqualTo(3);
        assertThat(hand).startsWith(rows.attempts()[0], rows.attempts()[1], first);
        assertThat(queue.size()).isEqualTo(3);
    }

    @Test
    void theFullestHandFits() {
        queue.add(Attempts.ofTask());
        queue.addRows(Attempts.ofRows(Grants.MOST));
        assertThat(queue.take(hand, SlotBatch.MOST_STEPS - 1, SlotBatch.MOST_STEPS))
                .isEqualTo(hand.length);
    }

    @Test
    void takingBackOneRowLeavesTheOthers() {
        Grants rows = Attempts.ofRows(3);
        queue.addRows(rows);
        assertThat(queue.poll()).isSameAs(rows.attempts()[0]);
        assertThat(queue.size()).isEqualTo(2);
        assertThat(queue.poll()).isSameAs(rows.attempts()[1]);
    }
}
