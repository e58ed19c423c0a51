package dev.knotwork.protocol.relay;

import dev.knotwork.protocol.Loss;
import dev.knotwork.protocol.Task;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Ranks the top-level calls of a lost child, and shares them out. A busy worker holds thousands. Only those near its front
 * need a rank each, so the rest stay in spans, which also keeps neighbours together.
 */
final class LostCalls {
    private static final Comparator<Task> BY_RANK = Comparator.comparingInt(Task::rank);

    /** So many calls for each slot are ranked one by one. */
    private static final int EXACT_RANKS = 16;

    /** Behind those, a span has at most one call for this many that are ahead of it. */
    private static final int AHEAD_PER_CALL = 64;

    private LostCalls() {}

    /** @param held in the order in which they were dealt */
    static List<Task> ranked(List<Task> held, int slots, Loss loss) {
        // It was running the first of those that were lost before, or the first of the new ones, or some of each.
        List<Task> ranked = new ArrayList<>();
        rank(held.stream().filter(Task::lost).sorted(BY_RANK).toList(), slots, loss, ranked);
        rank(held.stream().filter(task -> !task.lost()).toList(), slots, loss, ranked);
        ranked.sort(BY_RANK);
        return ranked;
    }

    private static void rank(List<Task> tasks, int slots, Loss loss, List<Task> ranked) {
        SpanQueue queue = new SpanQueue();
        queue.addAll(tasks);
        for (int ahead = 0; !queue.isEmpty(); ) {
            for (Task task : queue.take(ahead / slots < EXACT_RANKS ? 1 : Math.max(1, ahead / AHEAD_PER_CALL))) {
                ranked.add(task.after(loss, ahead / slots));
                ahead += task.size();
            }
        }
    }

    /** Deals tasks like cards round hands of these sizes, so that each has some of the most urgent. Returns the hands in a row. */
    static List<Task> likeCards(List<Task> tasks, int[] shares) {
        SpanQueue pack = new SpanQueue();
        pack.addAll(tasks);
        List<List<Task>> hands =
                Stream.<List<Task>>generate(ArrayList::new).limit(shares.length).toList();
        int[] room = shares.clone();
        for (int i = 0; !pack.isEmpty(); i = (i + 1) % shares.length) {
            if (room[i] > 0) {
                Task card = pack.takeFirst(room[i]);
                hands.get(i).add(card);
                room[i] -= card.size();
            }
        }
        return hands.stream().flatMap(List::stream).toList();
    }
}
