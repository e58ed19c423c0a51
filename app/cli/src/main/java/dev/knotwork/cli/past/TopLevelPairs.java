package dev.knotwork.cli.past;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.past.Pairing.Mark;
import dev.knotwork.cli.past.Pairing.Pair;
import dev.knotwork.driver.PastCall;
import dev.knotwork.protocol.RecordedCall;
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
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Matches top-level calls, of which there can be too many to decode. */
record TopLevelPairs(Archive archive, RecordedRun before, RecordedRun after) {
    /** So many calls are matched by {@link Pairing}. */
    static final int MOST_PAIRED = 1000;

    private static final int MOST_DECODED = 200;
    private static final int MOST_WORDS = 4;

    /** @param first the first few of those whose outcomes are not known to be the same, or else the very first pair */
    record InOrder(long compared, long differing, List<PastCall> first) {}

    private record Scored(RecordedCall call, int words, long distance) {}

    boolean areFew() {
        return Math.max(before.record.calls(), after.record.calls()) <= MOST_PAIRED;
    }

    List<Pair> all() {
        List<PastCall> old = new ArrayList<>();
        List<PastCall> now = new ArrayList<>();
        before.forEach(call -> old.add(archive.open(call)));
        after.forEach(call -> now.add(archive.open(call)));
        return Pairing.of(old, now);
    }

    /** Compares the outcomes of the calls that have the same number, and gives calls of the later run. */
    InOrder inOrder(int most) {
        long compared = 0;
        long differing = 0;
        List<PastCall> first = new ArrayList<>();
        RecordedCall any = null;
        Iterator<RecordedCall> earlier = before.iterator();
        RecordedCall old = null;
        for (RecordedCall now : after) {
            while ((old == null || old.number() < now.number()) && earlier.hasNext()) {
                old = earlier.next();
            }
            if (old != null && old.number() == now.number()) {
                compared++;
                any = any == null ? now : any;
                if (!Arrays.equals(outcomeOf(old), outcomeOf(now)) && differing++ < most) {
                    first.add(archive.open(now));
                }
            }
        }
        return new InOrder(compared, differing, differing == 0 && any != null ? List.of(archive.open(any)) : first);
    }

    private byte[] outcomeOf(RecordedCall call) {
        return call.outcome().length > 0 ? call.outcome() : archive.open(call).outcome();
    }

    /** The earlier run's call that is most like a top-level call of the later one. */
    PastCall partnerOf(PastCall call) {
        long number = call.path().getFirst();
        Set<Mark> marks = Pairing.marksOf(call);
        Optional<PastCall> sameNumber = before.find(number)
                .map(archive::open)
                .filter(other -> Pairing.nameOf(other).equals(Pairing.nameOf(call)));
        if (sameNumber.isPresent() && namesIn(Pairing.marksOf(sameNumber.get())).equals(namesIn(marks))) {
            return sameNumber.get();
        }
        List<PastCall> candidates = new ArrayList<>(sameNumber.stream().toList());
        likely(call).forEach(each -> candidates.add(archive.open(each)));
        PastCall best = null;
        double most = -1;
        for (PastCall candidate : candidates) {
            double likeness = Pairing.likeness(marks, Pairing.marksOf(candidate));
            if (likeness > most) {
                best = candidate;
                most = likeness;
            }
        }
        if (best == null) {
            throw new KnotworkException("Run " + before.id + " has no top-level call of "
                    + call.function().label() + ".");
        }
        return best;
    }

    private static Set<Mark> namesIn(Set<Mark> marks) {
        return marks.stream().filter(Mark::isName).collect(Collectors.toSet());
    }

    /** The calls of the same function whose bytes have most of the first few strings of each argument, the nearest first. */
    private List<RecordedCall> likely(PastCall call) {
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
        Map<String, Boolean> isLike = new HashMap<>();
        for (RecordedCall other : before) {
            if (isLike.computeIfAbsent(
                    other.routine(), name -> Pairing.nameOf(name).equals(Pairing.nameOf(call)))) {
                String bytes = new String(other.arguments(), StandardCharsets.ISO_8859_1);
                int count = Arrays.equals(other.arguments(), call.encodedArguments())
                        ? Integer.MAX_VALUE
                        : (int) words.stream().filter(bytes::contains).count();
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
