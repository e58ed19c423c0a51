package dev.knotwork.protocol;

import dev.knotwork.KnotworkException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Which machines hold which shards. Each coordinator has one machine in every stripe, a shard's Raft group is the
 * machines of one stripe, and the control group is those of the first. Stripes and shards are numbered from 0.
 *
 * <p>Shards are ranges of keys, in order. The keys are first cut into {@code shardsEach} ranges, and each of those into
 * one slice for each stripe. A machine's nth store therefore holds a slice of the nth range, however many stripes there
 * are. Slices are dealt to stripes in bit-reversed order, so that when the stripes double, each keeps the lower half of
 * its slice where it is, and gives the upper half to one new stripe. No key ever moves between old machines.
 *
 * @param machines those of the first stripe, then those of the second, and so on
 * @param moves all that have been ordered, oldest first. The machines are where these have left them.
 */
public record Stripes(List<Address> machines, int count, int shardsEach, List<Moved> moves) {
    /** A key's shard comes from 16 of its bits, so with more stripes than this, shards would differ in size by over 3%. */
    public static final int MAX_COUNT = 128;

    public Stripes {
        if (count < 1 || count > MAX_COUNT || shardsEach < 1) {
            throw new KnotworkException("A cluster has 1 to " + MAX_COUNT + " stripes, each with at least one shard.");
        }
        if (machines.size() % count != 0 || Set.copyOf(machines).size() < machines.size()) {
            throw new KnotworkException(count + " stripes need a list with the same number of machines for each, and"
                    + " no machine twice, not " + machines
                    + ". List the first stripe's, then the second's, and so on.");
        }
        machines = List.copyOf(machines);
    }

    public Stripes(List<Address> machines, int count, int shardsEach) {
        this(machines, count, shardsEach, List.of());
    }

    /** The machine at one place in the list has been given another address. */
    public record Moved(int place, Address from, Address to) {}

    /**
     * These after a longer history of moves. A move changes only the address that it names, so the result is the same from a list
     * that an operator wrote before it or after it.
     */
    public Stripes after(List<Moved> history) {
        if (history.size() <= moves.size()) {
            return this;
        }
        List<Address> moved = new ArrayList<>(machines);
        Set<Integer> named = new HashSet<>();
        for (Moved move : history) {
            int place = move.place();
            if (place < moved.size() && machines.get(place).equals(move.from())) {
                named.add(place);
            }
            // A restore at new addresses leaves a gap between two moves, so the later need not begin where the earlier
            // ended.
            if (named.contains(place)) {
                moved.set(place, move.to());
            }
        }
        return new Stripes(moved, count, shardsEach, List.copyOf(history));
    }

    public static Stripes single(List<Address> coordinators, int shards) {
        return new Stripes(coordinators, 1, shards);
    }

    /** Whether a cluster of so many stripes can become one of so many, with no key moving between its old machines. */
    public static boolean canGrow(int from, int to) {
        return to > from && (from == 1 || (to % from == 0 && Integer.bitCount(to / from) == 1));
    }

    public static String cannotGrow(int from, int to) {
        return "A cluster with --stripes " + from + " cannot change to " + to
                + ". One stripe can become any number, and more can double, once or several times.";
    }

    /** The usual name of a coordinator's machine. */
    public static String name(int coordinator, int stripe) {
        return "coordinator-" + (coordinator + 1) + (stripe == 0 ? "" : "-stripe-" + (stripe + 1));
    }

    public int coordinators() {
        return machines.size() / count;
    }

    /** How many there are in all. */
    public int shards() {
        return count * shardsEach;
    }

    public List<Address> machinesOf(int stripe) {
        return machines.subList(stripe * coordinators(), (stripe + 1) * coordinators());
    }

    public List<Address> controlMembers() {
        return machinesOf(0);
    }

    public List<Address> membersOf(int shard) {
        return machinesOf(stripeOf(shard));
    }

    public int stripeOf(Address machine) {
        return machines.indexOf(machine) / coordinators();
    }

    public int stripeOf(int shard) {
        int doublings = Integer.numberOfTrailingZeros(count);
        int slice = shard % count;
        int reversed = doublings == 0 ? 0 : Integer.reverse(slice) >>> (Integer.SIZE - doublings);
        return (slice >> doublings) + (count >> doublings) * reversed;
    }

    /** Which of its stripe's stores holds a shard. */
    public int storeOf(int shard) {
        return shard / count;
    }

    /** In the order of their stores. */
    public List<Integer> shardsOf(int stripe) {
        return IntStream.range(0, shards())
                .filter(shard -> stripeOf(shard) == stripe)
                .boxed()
                .toList();
    }
}
