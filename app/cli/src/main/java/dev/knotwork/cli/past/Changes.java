package dev.knotwork.cli.past;

import dev.knotwork.Ref;
import dev.knotwork.driver.PastCall;
import dev.knotwork.values.show.Preview;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The places at which two values differ. */
final class Changes {
    /** It lists so many, and counts the rest. */
    private static final int MOST_LISTED = 1000;

    private static final int MOST_DEPTH = 500;
    private static final int MOST_CHARS = 120;
    private static final int SHOWN_LEAVES = 8;
    private static final String ABSENT = "absent";

    /** @param move how far the numbers in it have moved, which is infinite if one is lost to a failure or to NaN */
    record Change(String path, String before, String after, double move) {
        @Override
        public String toString() {
            return path + ": " + values();
        }

        String values() {
            int same = Math.max(0, Arrays.mismatch(before.toCharArray(), after.toCharArray()));
            int from = same < MOST_CHARS ? 0 : same - MOST_CHARS / 2;
            return shown(before, from) + " -> " + shown(after, from);
        }

        private static String shown(String text, int from) {
            return (from == 0 ? "" : "...") + Preview.clip(text.substring(from), MOST_CHARS);
        }
    }

    private final List<Change> found = new ArrayList<>();
    private final IdentityHashMap<Object, Object> compared = new IdentityHashMap<>();
    private final long most;
    private long count;
    private double size;
    private @Nullable Change largest;

    /** Whether another kind of list, set or map counts, as it does in a key. */
    private final boolean countsClasses;

    private Changes(long most, boolean countsClasses) {
        this.most = most;
        this.countsClasses = countsClasses;
    }

    static Changes none() {
        return new Changes(Long.MAX_VALUE, false);
    }

    static Changes between(String name, @Nullable Object before, @Nullable Object after) {
        Changes changes = none();
        changes.compare(name, before, after, 0);
        return changes;
    }

    /** For two values that are known to differ, at no place that has a name. */
    static Changes unplaced(String name, String before, String after) {
        Changes changes = none();
        changes.add(name, before, before.equals(after) ? "what reads alike, but has other bytes" : after, 0);
        return changes;
    }

    static boolean areNone(@Nullable Object before, @Nullable Object after) {
        return new Changes(1, true).isSame(before, after, 0);
    }

    static Changes inArguments(PastCall before, PastCall after) {
        if (Arrays.equals(before.encodedArguments(), after.encodedArguments())) {
            return none();
        }
        List<@Nullable Object> old = before.arguments();
        List<@Nullable Object> now = after.arguments();
        Changes changes = new Changes(MOST_LISTED, true);
        if (old.size() != now.size()) {
            changes.compareItems("arguments", old, now, 0);
        }
        for (int i = 0; old.size() == now.size() && i < now.size(); i++) {
            changes.compare(after.argumentNames().get(i), old.get(i), now.get(i), 0);
        }
        return changes;
    }

    boolean isEmpty() {
        return count == 0;
    }

    long count() {
        return count;
    }

    /** Whether it stopped looking, as it does in arguments, which are not ranked. */
    boolean isCutShort() {
        return count >= most;
    }

    /** The first of them. */
    List<Change> listed() {
        return found;
    }

    /** The first of those that moved most. There must be one. */
    Change largest() {
        return Objects.requireNonNull(largest);
    }

    /** How far all the numbers have moved together. */
    double size() {
        return size;
    }

    @SuppressWarnings("ReferenceEquality")
    private void compare(String path, @Nullable Object before, @Nullable Object after, int depth) {
        if (before == after || count >= most) {
            return;
        }
        if (before instanceof Ref<?> old && after instanceof Ref<?> now) {
            compare(path, old.get(), now.get(), depth + 1);
            return;
        }
        List<@Nullable Object> oldItems = Parts.items(before);
        List<@Nullable Object> newItems = Parts.items(after);
        Map<String, @Nullable Object> oldMembers = oldItems == null ? Parts.members(before) : null;
        Map<String, @Nullable Object> newMembers = newItems == null ? Parts.members(after) : null;
        boolean hasParts = (oldItems != null && newItems != null) || (oldMembers != null && newMembers != null);
        if (before == null || after == null || !hasParts) {
            compareLeaves(path, before, after);
        } else if (depth == MOST_DEPTH) {
            add(path, "nested too deeply to compare", "likewise", 0);
        } else if (compared.put(before, after) != after) {
            if ((countsClasses || (oldItems == null && !(before instanceof Map)))
                    && !classOf(before).equals(classOf(after))) {
                add(path, "a " + classOf(before), "a " + classOf(after), 0);
            }
            if (oldItems != null && newItems != null) {
                compareItems(path, oldItems, newItems, depth);
            } else {
                compareMembers(
                        path,
                        Objects.requireNonNull(oldMembers),
                        Objects.requireNonNull(newMembers),
                        after instanceof Map,
                        depth);
                if (before instanceof SequencedMap && after instanceof SequencedMap) {
                    compareOrders(path, oldMembers.keySet(), newMembers.keySet());
                }
            }
        }
    }

    private void compareLeaves(String path, @Nullable Object before, @Nullable Object after) {
        if (before instanceof Number && before.equals(after)) {
            return;
        }
        String old = inShort(before);
        String now = inShort(after);
        if (!old.equals(now)) {
            double move = before instanceof Number a && after instanceof Number b
                    ? b.doubleValue() - a.doubleValue()
                    : before instanceof PastCall.Thrown != after instanceof PastCall.Thrown
                            ? Double.POSITIVE_INFINITY
                            : amountOf(after) - amountOf(before);
            add(path, old, now, move);
        } else if (before != null && after != null && !classOf(before).equals(classOf(after))) {
            add(path, "a " + classOf(before), "a " + classOf(after), 0);
        }
    }

    /** Where the lengths differ, items that end both lists alike are taken for the same, so one new item is one change. */
    private void compareItems(String path, List<@Nullable Object> before, List<@Nullable Object> after, int depth) {
        int oldEnd = before.size();
        int newEnd = after.size();
        while (oldEnd != newEnd
                && Math.min(oldEnd, newEnd) > 0
                && isSame(before.get(oldEnd - 1), after.get(newEnd - 1), depth)) {
            oldEnd--;
            newEnd--;
        }
        for (int i = 0; i < Math.max(oldEnd, newEnd) && count < most; i++) {
            if (i >= oldEnd) {
                add(path + "[" + i + "]", ABSENT, inShort(after.get(i)), amountOf(after.get(i)));
            } else if (i >= newEnd) {
                add(path + "[" + i + "]", inShort(before.get(i)), ABSENT, amountOf(before.get(i)));
            } else {
                compare(path + "[" + i + idOf(after.get(i)) + "]", before.get(i), after.get(i), depth + 1);
            }
        }
    }

    private boolean isSame(@Nullable Object before, @Nullable Object after, int depth) {
        Changes first = new Changes(1, countsClasses);
        first.compare("", before, after, depth + 1);
        return first.found.isEmpty();
    }

    private void compareMembers(
            String path,
            Map<String, @Nullable Object> before,
            Map<String, @Nullable Object> after,
            boolean isMap,
            int depth) {
        Set<String> names = new LinkedHashSet<>(before.keySet());
        names.addAll(after.keySet());
        for (String name : names) {
            String inner = isMap ? path + "[" + name + "]" : path + "." + name;
            if (!before.containsKey(name)) {
                add(inner, ABSENT, inShort(after.get(name)), amountOf(after.get(name)));
            } else if (!after.containsKey(name)) {
                add(inner, inShort(before.get(name)), ABSENT, amountOf(before.get(name)));
            } else {
                compare(inner, before.get(name), after.get(name), depth + 1);
            }
        }
    }

    private void compareOrders(String path, Set<String> before, Set<String> after) {
        List<String> old = before.stream().filter(after::contains).toList();
        List<String> now = after.stream().filter(before::contains).toList();
        if (!old.equals(now)) {
            add("the order of " + path, old.toString(), now.toString(), 0);
        }
    }

    /** The sizes of all the numbers in it. */
    private static double amountOf(@Nullable Object value) {
        double[] sum = {0};
        var _ = Parts.hasLeaf(value, true, leaf -> {
            sum[0] += leaf instanceof Number number ? Math.abs(number.doubleValue()) : 0;
            return false;
        });
        return sum[0];
    }

    private void add(String path, String before, String after, double move) {
        Change change = new Change(path, before, after, Double.isNaN(move) ? Double.POSITIVE_INFINITY : Math.abs(move));
        size += change.move;
        if (largest == null || change.move > largest.move) {
            largest = change;
        }
        if (count++ < MOST_LISTED) {
            found.add(change);
        }
    }

    /** A record's first component is often its name. */
    private static String idOf(@Nullable Object item) {
        Map<String, @Nullable Object> members = item instanceof Record ? Parts.members(item) : null;
        return members != null
                        && !members.isEmpty()
                        && members.values().iterator().next() instanceof String name
                ? " " + Preview.clip(name, MOST_CHARS / 4)
                : "";
    }

    private static String classOf(Object value) {
        return value.getClass().getTypeName().replaceFirst("/0x.*", "");
    }

    private static String inShort(@Nullable Object value) {
        if (value == null || (Parts.items(value) == null && Parts.members(value) == null)) {
            return value instanceof String text ? '"' + text + '"' : Parts.text(value);
        }
        return Parts.leaves(value, SHOWN_LEAVES).stream()
                .map(Parts::text)
                .collect(Collectors.joining(", ", value.getClass().getSimpleName() + "[", "]"));
    }
}
