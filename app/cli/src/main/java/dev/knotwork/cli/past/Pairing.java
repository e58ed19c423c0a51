package dev.knotwork.cli.past;

import dev.knotwork.driver.PastCall;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Matches the calls of two runs. Those of one function that have equal arguments go together, then those whose arguments
 * have most in common, such as a trade's id, and then the rest in order. Order alone would mispair all that follows a new trade.
 */
final class Pairing {
    private static final int MOST_LEAVES = 600;
    private static final int MOST_CANDIDATES = 32;

    /** Names tell calls apart, while amounts are what changes between runs. */
    private static final int NAME_WEIGHT = 8;

    /** One of the two is null if only the other run made the call. */
    record Pair(@Nullable PastCall before, @Nullable PastCall after) {
        PastCall either() {
            return after != null ? after : Objects.requireNonNull(before);
        }
    }

    /** A value in one of a call's arguments. */
    record Mark(int argument, String text, boolean isName) {}

    private record Candidate(int before, int after, double likeness) {}

    private final List<PastCall> before;
    private final List<PastCall> after;
    private final int[] partners;
    private final boolean[] isTaken;

    private Pairing(List<PastCall> before, List<PastCall> after) {
        this.before = before;
        this.after = after;
        partners = new int[after.size()];
        Arrays.fill(partners, -1);
        isTaken = new boolean[before.size()];
    }

    /** In the later run's order, followed by the calls that only the earlier made. */
    static List<Pair> of(List<PastCall> before, List<PastCall> after) {
        Pairing pairing = new Pairing(before, after);
        pairing.pairInOrder(call -> List.of(nameOf(call), ByteBuffer.wrap(call.encodedArguments())));
        pairing.pairByMarks();
        pairing.pairInOrder(Pairing::nameOf);
        List<Pair> pairs = new ArrayList<>();
        for (int i = 0; i < after.size(); i++) {
            pairs.add(new Pair(pairing.partners[i] < 0 ? null : before.get(pairing.partners[i]), after.get(i)));
        }
        for (int i = 0; i < before.size(); i++) {
            if (!pairing.isTaken[i]) {
                pairs.add(new Pair(before.get(i), null));
            }
        }
        return pairs;
    }

    static String nameOf(PastCall call) {
        return nameOf(call.function().name());
    }

    /** A routine's name without its parameters, or the numbers that a compiler gives to lambdas. */
    static String nameOf(String routine) {
        String name = routine.substring(0, routine.indexOf('('));
        return name.contains("lambda$") ? name.replaceFirst("(\\$\\p{XDigit}+)+$", "") : name;
    }

    static Set<Mark> marksOf(PastCall call) {
        Set<Mark> marks = new HashSet<>();
        List<@Nullable Object> arguments = call.arguments();
        for (int i = 0; i < arguments.size(); i++) {
            for (Object leaf : Parts.leaves(arguments.get(i), MOST_LEAVES)) {
                boolean isName = leaf instanceof String
                        || leaf instanceof Enum
                        || (leaf == arguments.get(i) && (leaf instanceof Integer || leaf instanceof Long));
                marks.add(new Mark(i, Parts.text(leaf), isName));
            }
        }
        return marks;
    }

    /** From 0 to 1 for each argument, so that a long list does not outweigh a short id. */
    static double likeness(Set<Mark> one, Set<Mark> other) {
        Map<Integer, double[]> sharedAndAll = new HashMap<>();
        for (Set<Mark> marks : List.of(one, other)) {
            for (Mark mark : marks) {
                double[] sums = sharedAndAll.computeIfAbsent(mark.argument, _ -> new double[2]);
                int weight = mark.isName ? NAME_WEIGHT : 1;
                sums[0] += one.contains(mark) && other.contains(mark) ? weight : 0;
                sums[1] += weight;
            }
        }
        return sharedAndAll.values().stream()
                .mapToDouble(sums -> sums[0] / sums[1])
                .sum();
    }

    private void pairInOrder(Function<PastCall, Object> key) {
        Map<Object, Queue<Integer>> free = new HashMap<>();
        for (int i = 0; i < before.size(); i++) {
            if (!isTaken[i]) {
                free.computeIfAbsent(key.apply(before.get(i)), _ -> new ArrayDeque<>())
                        .add(i);
            }
        }
        for (int i = 0; i < after.size(); i++) {
            Queue<Integer> like = partners[i] < 0 ? free.get(key.apply(after.get(i))) : null;
            if (like != null && !like.isEmpty()) {
                join(like.remove(), i);
            }
        }
    }

    private void pairByMarks() {
        Map<Integer, Set<Mark>> marks = new HashMap<>();
        Map<Mark, List<Integer>> bearers = new HashMap<>();
        for (int i = 0; i < before.size(); i++) {
            if (!isTaken[i]) {
                Set<Mark> own = marksOf(before.get(i));
                marks.put(i, own);
                for (Mark mark : own) {
                    bearers.computeIfAbsent(mark, _ -> new ArrayList<>()).add(i);
                }
            }
        }
        List<Candidate> candidates = new ArrayList<>();
        for (int i = 0; i < after.size() && !marks.isEmpty(); i++) {
            if (partners[i] < 0) {
                Set<Mark> own = marksOf(after.get(i));
                for (int other : sharingMost(own, bearers, i)) {
                    if (nameOf(before.get(other)).equals(nameOf(after.get(i)))) {
                        candidates.add(
                                new Candidate(other, i, likeness(own, Objects.requireNonNull(marks.get(other)))));
                    }
                }
            }
        }
        candidates.sort(Comparator.comparingDouble(Candidate::likeness)
                .reversed()
                .thenComparingInt(each -> Math.abs(each.before - each.after)));
        for (Candidate each : candidates) {
            if (!isTaken[each.before] && partners[each.after] < 0) {
                join(each.before, each.after);
            }
        }
    }

    /** Narrows the calls down by one mark after another, the rarest first, for as long as any is left. */
    private static Set<Integer> sharingMost(Set<Mark> marks, Map<Mark, List<Integer>> bearers, int place) {
        List<List<Integer>> lists = marks.stream()
                .filter(bearers::containsKey)
                .sorted(Comparator.comparing((Mark mark) -> !mark.isName)
                        .thenComparingInt(
                                mark -> bearers.getOrDefault(mark, List.of()).size()))
                .map(mark -> bearers.getOrDefault(mark, List.of()))
                .toList();
        List<Integer> left = lists.isEmpty() ? List.of() : lists.getFirst();
        for (int i = 1; i < lists.size() && left.size() > 1; i++) {
            List<Integer> list = lists.get(i);
            List<Integer> both = left.stream()
                    .filter(each -> Collections.binarySearch(list, each) >= 0)
                    .toList();
            left = both.isEmpty() ? left : both;
        }
        return new LinkedHashSet<>(left.stream()
                .sorted(Comparator.comparingInt(each -> Math.abs(each - place)))
                .limit(MOST_CANDIDATES)
                .toList());
    }

    private void join(int earlier, int later) {
        isTaken[earlier] = true;
        partners[later] = earlier;
    }
}
