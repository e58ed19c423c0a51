package dev.knotwork.worker.core;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.SequencedSet;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One run's requests that are not open yet, in the one order in which they start: by tier, then the deepest, then the
 * oldest. Thieves take from the other end.
 */
final class Agenda {
    enum Tier {
        /** Given back for want of memory, and wanted by an attempt that holds much. Only these can let it end. */
        FOR_HOLDER,
        /** Given back, because it would hold much memory while it waits and there was none. */
        LARGE,
        /** A deep plain call, while more chains are growing than memory could see to their ends. */
        CHAIN,
        /** What a lost call asks for. */
        LOST,
        NEW
    }

    /** Neighbours tend to wait for the same child, so large calls are shuffled among this many for each slot. */
    static final int SHUFFLED = 512;

    /** How many of the groups that wait for memory are looked at in one turn. */
    private static final int REVIEWED = 8;

    private static final Tier[] TIERS = Tier.values();
    private static final List<Tier> STOLEN = List.of(Tier.LARGE, Tier.NEW, Tier.LOST);
    private static final Comparator<MapItems> ORDER = (one, other) -> one.priority != other.priority
            ? Integer.compare(other.priority, one.priority)
            : Long.compare(one.order, other.order);

    private final List<NavigableSet<MapItems>> tiers = Stream.of(TIERS)
            .<NavigableSet<MapItems>>map(_ -> new TreeSet<>(ORDER))
            .toList();

    /** The groups whose lambdas wait for memory, and that have nothing else to start. They are in no tier. */
    private final SequencedSet<MapItems> roomless = new LinkedHashSet<>();

    private final int[] queued = new int[TIERS.length];
    private final SplittableRandom random;
    private final int shuffled;
    private long listed;

    /** Items whose lambdas have not been run. */
    long untouched;

    Agenda(long seed, int slots) {
        random = new SplittableRandom(seed);
        shuffled = SHUFFLED * slots;
    }

    void add(MapItems group, List<? extends Request> requests) {
        add(group, null, requests);
    }

    /** The rows come first. */
    void add(MapItems group, @Nullable ItemRows rows, List<? extends Request> requests) {
        if (group.tier == null) {
            if (!roomless.isEmpty()) {
                roomless.remove(group);
            }
            list(group, group.frame.isLost() ? Tier.LOST : Tier.NEW);
        }
        int before = group.queued.size();
        if (rows != null) {
            group.queued.add(rows);
        }
        for (Request request : requests) {
            group.queued.add(request);
        }
        count(group, group.queued.size() - before);
        recount(group);
    }

    /** Takes a request that was about to start, and has to wait for memory. */
    void hold(Request request, Tier tier, long bytes) {
        MapItems group = new MapItems.Requested(request.frame);
        group.bytesEach = bytes;
        list(group, tier);
        add(group, List.of(request));
    }

    /** Moves a frame's groups between lost and new work. */
    void refile(Attempt frame) {
        Tier now = frame.isLost() ? Tier.LOST : Tier.NEW;
        for (MapItems group : List.copyOf(frame.groups)) {
            if (group.tier != now && (group.tier == Tier.LOST || group.tier == Tier.NEW)) {
                unlist(group);
                list(group, now);
            }
        }
    }

    private void list(MapItems group, Tier tier) {
        Attempt frame = group.frame;
        group.tier = tier;
        // A chain that was only foreseen may reach the depth limit without failing the run, and there is no end to
        // such.
        group.priority = frame.depth + (tier == Tier.CHAIN && frame.certain ? Integer.MAX_VALUE / 2 : 0);
        long place = ++listed + (tier == Tier.LARGE ? random.nextInt(shuffled) : 0);
        group.order = place << 20 | listed % (1 << 20);
        tiers.get(tier.ordinal()).add(group);
        frame.add(group);
        count(group, group.queued.size());
    }

    private void unlist(MapItems group) {
        if (group.tier != null) {
            count(group, -group.queued.size());
            tiers.get(group.tier.ordinal()).remove(group);
            group.frame.groups.remove(group);
            group.tier = null;
        }
    }

    private void count(MapItems group, int change) {
        if (group.tier != null) {
            queued[group.tier.ordinal()] += change;
        }
    }

    Request takeFirst(MapItems group) {
        count(group, -1);
        return group.queued.removeFirst();
    }

    Request takeLast(MapItems group) {
        count(group, -1);
        return group.queued.removeLast();
    }

    /** Opens up to so many of a group's first calls as rows. Returns whether it has opened any. */
    boolean openRows(MapItems group, RowCalls calls, int most) {
        int opened = group.queued.openRows(calls, most);
        count(group, -opened);
        return opened > 0;
    }

    List<Request> takeIf(MapItems group, Predicate<Request> chosen, int most) {
        List<Request> taken = group.queued.removeIf(chosen, most);
        count(group, -taken.size());
        return taken;
    }

    /** Shows a tier's groups to a visitor in order, until it returns false. Returns the group for which it did. */
    @Nullable
    MapItems visit(Tier tier, Predicate<MapItems> visitor) {
        return visit(tiers.get(tier.ordinal()), visitor);
    }

    /** Shows the groups that may be lent, from those with the most work beneath them. */
    void visitForThief(Predicate<MapItems> visitor) {
        for (Tier tier : STOLEN) {
            if (visit(tiers.get(tier.ordinal()).descendingSet(), visitor) != null) {
                return;
            }
        }
    }

    private @Nullable MapItems visit(NavigableSet<MapItems> groups, Predicate<MapItems> visitor) {
        for (MapItems group = groups.isEmpty() ? null : groups.first(); group != null; group = groups.higher(group)) {
            boolean goesOn = visitor.test(group);
            recount(group);
            if (group.queued.isEmpty() && group.counted == 0) {
                unlist(group);
                holdIfUnfinished(group);
            } else if (!goesOn) {
                return group;
            }
        }
        return null;
    }

    private void holdIfUnfinished(MapItems group) {
        if (group.remaining() > 0 && !group.frame.closed) {
            roomless.add(group);
        }
    }

    /** Looks at the next few groups that wait for memory, and lists again those that now have it. Each turn does so. */
    void review() {
        for (int left = Math.min(REVIEWED, roomless.size()); left > 0; left--) {
            MapItems group = roomless.removeFirst();
            if (!group.frame.closed && group.untouched() > 0) {
                add(group, List.of());
            } else {
                holdIfUnfinished(group);
            }
        }
    }

    /** Whether some requests or lambdas are held back because they would hold much. */
    boolean waitsForMemory() {
        return large() > 0 || !roomless.isEmpty();
    }

    void recount(MapItems group) {
        int now = group.untouched();
        untouched += now - group.counted;
        group.counted = now;
    }

    /** No group that waits only for the window has a later place yet. */
    long newestOrder() {
        return ((listed + 1) << 20) - 1;
    }

    int groups(Tier tier) {
        return tiers.get(tier.ordinal()).size();
    }

    int queued(Tier tier) {
        return queued[tier.ordinal()];
    }

    /** The requests that wait only for the window. */
    int queued() {
        return queued(Tier.LOST) + queued(Tier.NEW);
    }

    /** The requests that were given back because they would hold much. */
    int large() {
        return queued(Tier.FOR_HOLDER) + queued(Tier.LARGE);
    }

    /** What {@link #queued(Tier)} should be. */
    int recountQueued(Tier tier) {
        return tiers.get(tier.ordinal()).stream()
                .mapToInt(group -> group.queued.size())
                .sum();
    }

    int deepest() {
        NavigableSet<MapItems> groups = tiers.get(Tier.NEW.ordinal());
        return groups.isEmpty() ? 0 : groups.first().frame.depth;
    }

    boolean isEmpty() {
        for (NavigableSet<MapItems> groups : tiers) {
            if (!groups.isEmpty()) {
                return false;
            }
        }
        return roomless.isEmpty();
    }
}
