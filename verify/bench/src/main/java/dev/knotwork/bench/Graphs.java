package dev.knotwork.bench;

import dev.knotwork.Cluster;
import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** Runs a {@link Graph} on the cluster, and works out alone what that must give. */
final class Graphs {
    private record Known(long value, long chainMicros) {}

    private Graphs() {}

    @Knot
    static long value(Graph graph, long node) {
        List<Long> values = Knotwork.map(graph.children(node), child -> value(graph, child));
        return combine(graph.seed() + node, values) + Work.spend(node, graph.micros(node));
    }

    static long combine(long start, List<Long> values) {
        long result = start;
        for (long value : values) {
            result = result * 0x9E3779B97F4A7C15L + (value ^ (value >>> 29));
        }
        return result;
    }

    /** Its roots are called from {@code main}. */
    static Trial direct(Graph graph) {
        return trial(graph, roots -> Knotwork.map(roots, root -> value(graph, root)));
    }

    /** Its roots are called from {@code main}, in a {@code map} over rows that each have a {@code map} of their own. */
    static Trial inRows(Graph graph, int rows) {
        return trial(graph, roots -> {
            int each = roots.size() / rows;
            List<List<Long>> values = Knotwork.map(
                    Work.upTo(rows),
                    row -> Knotwork.map(roots.subList(row * each, (row + 1) * each), root -> value(graph, root)));
            return values.stream().flatMap(List::stream).toList();
        });
    }

    static Trial through(Cluster cluster, Graph graph) {
        return trial(graph, roots -> cluster.map(roots, root -> value(graph, root)));
    }

    private static Trial trial(Graph graph, Function<List<Long>, List<Long>> caller) {
        List<Long> roots = graph.roots();
        Map<Long, Known> known = new HashMap<>();
        long work = 0;
        for (Deque<Long> stack = new ArrayDeque<>(roots); !stack.isEmpty(); ) {
            long node = stack.getFirst();
            List<Long> children = graph.children(node);
            if (known.containsKey(node)) {
                stack.pop();
            } else if (known.keySet().containsAll(children)) {
                Known beneath = merge(graph.seed() + node, children, known);
                known.put(node, new Known(beneath.value(), beneath.chainMicros() + graph.micros(node)));
                work += graph.micros(node);
            } else {
                children.forEach(stack::push);
            }
        }
        Known all = merge(0, roots, known);
        return new Trial(() -> combine(0, caller.apply(roots)), all.value(), known.size(), work, all.chainMicros());
    }

    private static Known merge(long start, List<Long> nodes, Map<Long, Known> known) {
        List<Known> each = nodes.stream()
                .map(node -> Objects.requireNonNull(known.get(node)))
                .toList();
        return new Known(
                combine(start, each.stream().map(Known::value).toList()),
                each.stream().mapToLong(Known::chainMicros).max().orElse(0));
    }
}
