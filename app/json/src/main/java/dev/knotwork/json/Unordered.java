package dev.knotwork.json;

import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.Spliterator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The parts of a tree of JSON that come from hash tables, whose order another JVM need not repeat. */
final class Unordered {
    private final Set<Object> nodes = Collections.newSetFromMap(new IdentityHashMap<>());

    void written(Object container, Object tree) {
        Object keys = container instanceof Map<?, ?> map ? map.keySet() : container;
        if (keys instanceof Set<?> set && !set.spliterator().hasCharacteristics(Spliterator.ORDERED)) {
            nodes.add(tree);
        }
    }

    /** Whether another tree differs from that one only in the order of those parts. */
    boolean matches(@Nullable Object own, @Nullable Object other) {
        if (own instanceof Map<?, ?> mine && other instanceof Map<?, ?> theirs) {
            return mine.keySet().equals(theirs.keySet())
                    && (nodes.contains(own) || List.copyOf(mine.keySet()).equals(List.copyOf(theirs.keySet())))
                    && mine.keySet().stream().allMatch(name -> matches(mine.get(name), theirs.get(name)));
        }
        if (own instanceof List<?> mine && other instanceof List<?> theirs && mine.size() == theirs.size()) {
            return nodes.contains(own)
                    ? matchInAnyOrder(mine, theirs)
                    : IntStream.range(0, mine.size()).allMatch(i -> matches(mine.get(i), theirs.get(i)));
        }
        return Objects.equals(own, other);
    }

    private boolean matchInAnyOrder(List<?> mine, List<?> theirs) {
        Map<Integer, List<Integer>> left =
                IntStream.range(0, theirs.size()).boxed().collect(groupingBy(i -> hashOf(theirs.get(i))));
        for (Object item : mine) {
            List<Integer> alike = left.computeIfAbsent(hashOf(item), _ -> new ArrayList<>());
            Integer match = alike.stream()
                    .filter(i -> matches(item, theirs.get(i)))
                    .findFirst()
                    .orElse(null);
            if (match == null) {
                return false;
            }
            alike.remove(match);
        }
        return true;
    }

    /** It does not depend on any order. */
    private static int hashOf(@Nullable Object tree) {
        return switch (tree) {
            case Map<?, ?> members ->
                members.values().stream().mapToInt(Unordered::hashOf).sum();
            case List<?> items -> items.stream().mapToInt(Unordered::hashOf).sum();
            case null, default -> Objects.hashCode(tree);
        };
    }
}
