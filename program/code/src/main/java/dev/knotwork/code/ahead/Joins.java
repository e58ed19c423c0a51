package dev.knotwork.code.ahead;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Where the paths from each instruction of a method meet again: its immediate post-dominator, by the algorithm of Cooper,
 * Harvey and Kennedy. Paths that can only throw are left out, so a check of a result does not hold up what follows. The
 * position just past the last instruction stands for the method's end.
 */
final class Joins {
    private static final int NONE = -1;

    private final int[] join;
    private final int[] rank;

    Joins(Op[] ops) {
        int end = ops.length;
        join = new int[end + 1];
        rank = new int[end + 1];
        Arrays.fill(join, NONE);
        List<Integer> order = postOrderFromEnd(ops).reversed();
        join[end] = end;
        for (boolean changed = true; changed; ) {
            changed = false;
            for (int at : order.subList(1, order.size())) {
                int met = NONE;
                for (int next : ops[at].next) {
                    met = join[next] == NONE ? met : met == NONE ? next : meet(met, next);
                }
                changed |= join[at] != met;
                join[at] = met;
            }
        }
    }

    private List<Integer> postOrderFromEnd(Op[] ops) {
        List<List<Integer>> before = Stream.<List<Integer>>generate(ArrayList::new)
                .limit(ops.length + 1L)
                .toList();
        for (int at = 0; at < ops.length; at++) {
            for (int next : ops[at].next) {
                before.get(next).add(at);
            }
        }
        List<Integer> order = new ArrayList<>();
        Iterator<?>[] open = new Iterator<?>[ops.length + 1];
        Deque<Integer> path = new ArrayDeque<>(List.of(ops.length));
        open[ops.length] = before.getLast().iterator();
        while (!path.isEmpty()) {
            int at = path.element();
            if (!open[at].hasNext()) {
                rank[at] = order.size();
                order.add(path.pop());
            } else if (open[at].next() instanceof Integer earlier && open[earlier] == null) {
                open[earlier] = before.get(earlier).iterator();
                path.push(earlier);
            }
        }
        return order;
    }

    private int meet(int first, int second) {
        while (first != second) {
            if (rank[first] < rank[second]) {
                first = join[first];
            } else {
                second = join[second];
            }
        }
        return first;
    }

    /** Whether the method can return from here. */
    boolean returnsFrom(int position) {
        return join[position] != NONE;
    }

    int after(int position) {
        return join[position];
    }
}
