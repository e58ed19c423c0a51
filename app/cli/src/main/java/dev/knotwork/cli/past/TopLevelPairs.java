package dev.knotwork.cli.past;

import dev.knotwork.cli.past.Pairing.Mark;
import dev.knotwork.cli.past.Pairing.Pair;
import dev.knotwork.driver.PastCall;
import dev.knotwork.protocol.RecordedCall;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Outcomes;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.ToLongFunction;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/** Matches top-level calls, of which there can be too many to decode. */
final class TopLevelPairs {
    /** So many calls are matched by {@link Pairing}. */
    static final int MOST_PAIRED = 1000;

    private static final int MOST_DECODED = 200;
    private static final int MOST_WORDS = 4;

    /**
     * How the later run's calls compare.
     *
     * @param guessed how many have no call with equal arguments in the earlier run, and were set against its others in order
     * @param added how many of those were left over, which count as differing
     * @param removed how many of the earlier run's were left over
     * @param first the first few that differ, or else the very first
     */
    record Tally(long compared, long differing, long guessed, long added, long removed, List<PastCall> first) {}

    private record Scored(RecordedCall call, int words, long distance) {}

    private final RecordedRun before;
    private final RecordedRun after;
    private final Map<String, Key> functions = new HashMap<>();
    private @Nullable List<Pair> all;
    private long @Nullable [] laterKeys;

    TopLevelPairs(RecordedRun before, RecordedRun after) {
        this.before = before;
        this.after = after;
    }

    boolean areFew() {
        return Math.max(before.record.calls(), after.record.calls()) <= MOST_PAIRED;
    }

    List<Pair> all() {
        if (all == null) {
            List<PastCall> old = new ArrayList<>();
            List<PastCall> now = new ArrayList<>();
            before.forEach(call -> old.add(before.open(call)));
            after.forEach(call -> now.add(after.open(call)));
            all = Pairing.of(old, now);
        }
        return all;
    }

    /** Compares whole outcomes: those of calls with equal arguments wherever they stand, and the others in order. */
    Tally tally(int most) {
        long[] keys = sorted(before, call -> keyOf(call).low());
        long[] answers = sorted(before, call -> isAlsoLater(call) ? answerOf(before, call) : 0);
        Iterator<RecordedCall> others = StreamSupport.stream(before.spliterator(), false)
                .filter(call -> !isAlsoLater(call))
                .iterator();
        long compared = 0;
        long differing = 0;
        long guessed = 0;
        long added = 0;
        List<PastCall> first = new ArrayList<>();
        RecordedCall any = null;
        for (RecordedCall now : after) {
            compared++;
            any = any == null ? now : any;
            boolean differs;
            if (Arrays.binarySearch(keys, keyOf(now).low()) >= 0) {
                differs = Arrays.binarySearch(answers, answerOf(after, now)) < 0;
            } else if (others.hasNext()) {
                guessed++;
                differs = differ(others.next(), now);
            } else {
                added++;
                differs = true;
            }
            if (differs && differing++ < most) {
                first.add(after.open(now));
            }
        }
        long removed = 0;
        for (; others.hasNext(); others.next()) {
            removed++;
        }
        return new Tally(
                compared,
                differing,
                guessed,
                added,
                removed,
                differing == 0 && any != null ? List.of(after.open(any)) : first);
    }

    private boolean differ(RecordedCall old, RecordedCall now) {
        byte[] outcome = outcomeOf(after, now);
        return !Arrays.equals(outcomeOf(before, old), outcome)
                || (Outcomes.needsArguments(outcome)
                        && Movement.of(new Pair(before.open(old), after.open(now)), new Choice())
                                .differs());
    }

    /** Eight bytes for each call, so that millions fit. */
    private static long[] sorted(RecordedRun run, ToLongFunction<RecordedCall> digest) {
        return StreamSupport.stream(run.spliterator(), false)
                .mapToLong(digest)
                .sorted()
                .toArray();
    }

    /** It stands for the function's name and the arguments. */
    private Key keyOf(RecordedCall call) {
        return Key.ofCall(functionOf(call), call.arguments());
    }

    private Key functionOf(RecordedCall call) {
        return functions.computeIfAbsent(
                call.routine(), name -> Key.ofContent(Pairing.nameOf(name).getBytes(StandardCharsets.UTF_8)));
    }

    private long answerOf(RecordedRun run, RecordedCall call) {
        return Key.ofCall(keyOf(call), outcomeOf(run, call)).low();
    }

    private boolean isAlsoLater(RecordedCall earlier) {
        if (laterKeys == null) {
            laterKeys = sorted(after, call -> keyOf(call).low());
        }
        return Arrays.binarySearch(laterKeys, keyOf(earlier).low()) >= 0;
    }

    private static byte[] outcomeOf(RecordedRun run, RecordedCall call) {
        return call.outcome().length > 0 ? call.outcome() : run.open(call).outcome();
    }

    /**
     * The earlier run's call that has the same arguments as a top-level call of the later one. Failing that, it is the most
     * like of those that the later run did not make too, or null.
     */
    @Nullable
    PastCall partnerOf(PastCall call) {
        long number = call.path().getFirst();
        if (areFew()) {
            return all().stream()
                    .filter(pair -> pair.after() != null && pair.after().path().getFirst() == number)
                    .findFirst()
                    .map(Pair::before)
                    .orElse(null);
        }
        RecordedCall recorded = after.call(number);
        Key key = keyOf(recorded);
        Optional<RecordedCall> equal = before.find(number)
                .filter(other -> keyOf(other).equals(key))
                .or(() -> StreamSupport.stream(before.spliterator(), false)
                        .filter(other -> keyOf(other).equals(key))
                        .findFirst());
        if (equal.isPresent()) {
            return before.open(equal.get());
        }
        Set<Mark> marks = Pairing.marksOf(call);
        PastCall best = null;
        double most = -1;
        for (RecordedCall other : likely(call, functionOf(recorded))) {
            PastCall candidate = before.open(other);
            double likeness = Pairing.likeness(marks, Pairing.marksOf(candidate));
            if (likeness > most) {
                best = candidate;
                most = likeness;
            }
        }
        return best;
    }

    /** The calls of the same function whose bytes have most of the first few strings of each argument, the nearest first. */
    private List<RecordedCall> likely(PastCall call, Key function) {
        List<String> words = new ArrayList<>();
        for (@Nullable Object argument : call.arguments()) {
            Parts.leaves(argument, MOST_PAIRED).stream()
                    .filter(String.class::isInstance)
                    .map(Parts::text)
                    .distinct()
                    .limit(MOST_WORDS)
                    .forEach(words::add);
        }
        Comparator<Scored> worstFirst = Comparator.comparingInt(Scored::words)
                .thenComparing(Comparator.comparingLong(Scored::distance).reversed());
        Queue<Scored> best = new PriorityQueue<>(worstFirst);
        for (RecordedCall other : before) {
            if (functionOf(other).equals(function) && !isAlsoLater(other)) {
                String bytes = new String(other.arguments(), StandardCharsets.ISO_8859_1);
                int count = (int) words.stream().filter(bytes::contains).count();
                best.add(new Scored(
                        other, count, Math.abs(other.number() - call.path().getFirst())));
                if (best.size() > MOST_DECODED) {
                    best.remove();
                }
            }
        }
        return best.stream().sorted(worstFirst.reversed()).map(Scored::call).toList();
    }
}
