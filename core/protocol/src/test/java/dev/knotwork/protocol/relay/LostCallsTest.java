package dev.knotwork.protocol.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Block;
import dev.knotwork.protocol.Loss;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Ticket;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Template;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LostCallsTest {
    private static final int SLOTS = 8;
    private static final int CALLS = 15_000;

    private final List<Task> lost = LostCalls.ranked(List.of(span(0, CALLS)), SLOTS, Loss.NO_DEATH);

    @Test
    void onlyTheFrontIsRankedOneByOne() {
        List<Task> calls = Task.singles(lost);

        assertThat(lost).hasSizeLessThan(CALLS / 25);
        assertThat(indexes(calls)).isEqualTo(IntStream.range(0, CALLS).boxed().toList());
        for (int i = 0; i < CALLS; i++) {
            assertThat(calls.get(i).rank()).isBetween(i < 16 * SLOTS ? i / SLOTS : i * 63 / 64 / SLOTS, i / SLOTS);
        }
    }

    @Test
    void whatWasLostBeforeAndWhatWasNewEachHaveAFront() {
        List<Task> held = List.of(
                span(0, 2), span(2, 2).after(Loss.NO_DEATH, 9), span(4, 1).after(Loss.NO_DEATH, 3));

        List<Task> again = LostCalls.ranked(held, 1, Loss.NO_DEATH);

        assertThat(indexes(again)).containsExactly(4, 0, 2, 1, 3);
        assertThat(again).extracting(Task::rank).containsExactly(0, 0, 1, 1, 2);
    }

    @Test
    void eachHandGetsItsShareAndSomeOfTheMostUrgent() {
        int[] shares = {0, 3, 4997, 10_000};
        SpanQueue hands = new SpanQueue();

        List<Task> dealt = LostCalls.likeCards(lost, shares);

        assertThat(dealt).hasSizeLessThan(lost.size() + shares.length);
        assertThat(indexes(Task.singles(dealt))).hasSize(CALLS).doesNotHaveDuplicates();
        hands.addAll(dealt);
        for (int hand = 1; hand < shares.length; hand++) {
            assertThat(hands.take(shares[hand]).getFirst().rank()).isZero();
        }
    }

    private static Task span(int first, int size) {
        Block block = new Block.Counted(new Template(new byte[1], new byte[0]), first, size);
        return Task.span(new Key(0, 0), "f", block, new Ticket(0, first));
    }

    private static List<Integer> indexes(List<Task> tasks) {
        return tasks.stream().map(task -> task.ticket().index()).toList();
    }
}
