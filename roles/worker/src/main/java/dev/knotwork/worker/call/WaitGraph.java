package dev.knotwork.worker.call;

import dev.knotwork.guard.runtime.Barrier;
import dev.knotwork.guard.runtime.ProgramThreads;
import dev.knotwork.guard.runtime.ThreadWait;
import dev.knotwork.values.Key;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.Pause;
import dev.knotwork.worker.slot.Slots;
import dev.knotwork.worker.slot.Strand;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Who could end each wait on this worker, at one moment. A monitor or a lock has its owner. A permit, a read lock or a
 * future has none, so any thread in the same copy of the program could. A strand can go on if any that could end its
 * wait can, and what is not known counts as going on.
 */
final class WaitGraph {
    /** A wait that its own time limit, a timer or something outside the JVM may end gets this many looks. */
    private static final int LOOKS_IF_IN_DOUBT = 20;

    /** The search for a monitor's owner may read many stacks. It goes on at the next look. */
    private static final long SEARCH_NANOS = 20_000_000;

    private static final Set<Class<?>> LOCKS =
            Set.of(ReentrantLock.class, ReentrantReadWriteLock.class, StampedLock.class, Semaphore.class);

    /**
     * What keeps some strands blocked.
     *
     * @param owners the strands whose locks lie on the way
     * @param calls those whose end could free them. With none, they are deadlocked.
     */
    record Hold(Set<UserStrand> owners, Set<Key> calls) {}

    /** Stands for the owner of a lock whose thread has ended. */
    private record Nobody() {}

    private final Slots slots;
    private final List<UserStrand> strands = new ArrayList<>();
    private final Iterator<UserStrand> unread;
    private final IdentityHashMap<Object, UserStrand> monitorOwners = new IdentityHashMap<>();
    private final IdentityHashMap<LoadedProgram, Boolean> hasBusyThreads = new IdentityHashMap<>();
    private final IdentityHashMap<LoadedProgram, Boolean> isBusyBesidesTimers = new IdentityHashMap<>();
    private final IdentityHashMap<Attempt, List<UserStrand>> byFrame = new IdentityHashMap<>();
    private long searchedNanos;

    WaitGraph(Slots slots) {
        this.slots = slots;
        slots.begun().forEach(strand -> strands.add((UserStrand) strand));
        List<UserStrand> likelyFirst = new ArrayList<>(strands.size());
        strands.stream().filter(strand -> strand.locks > 0).forEach(likelyFirst::add);
        strands.stream().filter(strand -> strand.locks == 0).forEach(likelyFirst::add);
        unread = likelyFirst.iterator();
    }

    /** The strands that work for an attempt, themselves or through the callees that they run. */
    List<UserStrand> strandsOf(Attempt frame) {
        if (byFrame.isEmpty()) {
            strands.forEach(strand -> strand.levels()
                    .forEach(level -> byFrame.computeIfAbsent(level.frame(), _ -> new ArrayList<>(1))
                            .add(strand)));
        }
        return byFrame.getOrDefault(frame, List.of());
    }

    /** The strand or the copy of a program that could end a blocked strand's wait, or null if that may end by itself. */
    @Nullable
    Object releaserOf(UserStrand strand) {
        ThreadWait wait = strand.readWait();
        Object target = wait == null ? null : wait.target();
        if (wait == null || target == null) {
            return null;
        }
        boolean isLong = slots.looksAtRest(strand) >= LOOKS_IF_IN_DOUBT;
        // One that already runs alone is left to its limit, as in plain Java, or it could begin again for ever.
        if (wait.state() == Thread.State.TIMED_WAITING && (!isLong || strand.alone != null)) {
            return null;
        }
        if (wait.state() == Thread.State.BLOCKED) {
            return ownerOf(target);
        }
        Thread owner = wait.owner();
        if (owner != null) {
            return owner.isAlive() ? Strand.of(owner) : new Nobody();
        }
        LoadedProgram copy = strand.copy();
        if (copy == null || !isProgramsOwn(wait) || (copy == strand.alone && copy.turnstile.hasHadOneThread())) {
            return null;
        }
        boolean mayBeShared = LOCKS.contains(target.getClass().getNestHost()) || (copy.hasUsedCaches() && isLong);
        if (!mayBeShared) {
            return null;
        }
        boolean othersMayEndIt = isLong
                ? mayBeSignal(target) && isBusy(copy, isBusyBesidesTimers, ProgramThreads::mayBeBusyBesidesTimers)
                : isBusy(copy, hasBusyThreads, ProgramThreads::mayBeBusy);
        return othersMayEndIt ? null : copy;
    }

    /** Whether a thread may use it to say that its work is done, which can take any time. A shared permit is a lock. */
    private static boolean mayBeSignal(Object target) {
        Class<?> kind = target.getClass().getNestHost();
        return kind == Semaphore.class ? Barrier.markOf(target) == 0 : !LOCKS.contains(kind);
    }

    private static boolean isBusy(LoadedProgram copy, Map<LoadedProgram, Boolean> known, Predicate<ClassLoader> test) {
        ClassLoader loader = copy.dispatcher.loader;
        return loader == null || known.computeIfAbsent(copy, _ -> test.test(loader));
    }

    /** Whether the program's code waits for another thread, as opposed to Knotwork's for a download or the JDK's for I/O. */
    private static boolean isProgramsOwn(ThreadWait wait) {
        for (StackTraceElement frame : wait.stack()) {
            String name = frame.getClassName();
            if (!name.matches("java\\.util\\.concurrent\\..*|java\\.lang\\.(Object|VirtualThread|System\\$.*)"
                    + "|jdk\\.internal\\.(misc|vm)\\..*|dev\\.knotwork\\.code\\.hooks\\..*")) {
                return frame.getModuleName() == null && !name.startsWith("dev.knotwork.");
            }
        }
        return false;
    }

    private @Nullable UserStrand ownerOf(Object monitor) {
        while (!monitorOwners.containsKey(monitor) && unread.hasNext() && searchedNanos < SEARCH_NANOS) {
            UserStrand strand = unread.next();
            if (slots.looksAtRest(strand) > 0) {
                boolean isNew = !strand.isWaitRead();
                long began = System.nanoTime();
                ThreadWait wait = strand.readWait();
                searchedNanos += isNew ? System.nanoTime() - began : 0;
                (wait == null ? List.of() : wait.monitors()).forEach(held -> monitorOwners.put(held, strand));
            }
        }
        return monitorOwners.get(monitor);
    }

    /** Follows the waits from a releaser. Returns null if they lead to a thread that goes on. */
    @Nullable
    Hold holdOf(Object releaser, Collection<UserStrand> blocked) {
        Hold hold = new Hold(new LinkedHashSet<>(), new HashSet<>());
        Set<Object> seen = new HashSet<>();
        ArrayDeque<Object> open = new ArrayDeque<>(List.of(releaser));
        if (releaser instanceof UserStrand owner) {
            hold.owners.add(owner);
        }
        for (Object next; (next = open.poll()) != null; ) {
            if (!seen.add(next)) {
                continue;
            }
            if (next instanceof LoadedProgram copy) {
                strands.stream().filter(strand -> strand.copy() == copy).forEach(open::add);
            } else if (next instanceof UserStrand strand && !follow(strand, hold, open)) {
                return null;
            }
        }
        // A call of one of these strands is known to end only if the others do.
        seen.addAll(blocked);
        for (Object each : seen) {
            if (each instanceof UserStrand strand && strand.frame.task() == null && !strand.frame.isUnwanted()) {
                hold.calls.remove(strand.frame.key());
            }
        }
        return hold;
    }

    /** Adds what could end a strand's wait. Returns false if it needs nothing of the kind. */
    private boolean follow(UserStrand strand, Hold hold, Collection<Object> open) {
        Strand.Awaited awaited = strand.awaited();
        if (slots.looksAtRest(strand) == 0 || awaited instanceof Pause) {
            return false;
        }
        if (awaited instanceof Permit wanted) {
            // Another worker may have one to give, but a holder here that waits for this strand's lock would keep its
            // own for ever.
            List<UserStrand> holders = strands.stream()
                    .filter(other -> other.permit != null && other.permit.standsInWayOf(wanted))
                    .toList();
            open.addAll(holders);
            return !holders.isEmpty();
        }
        if (awaited instanceof Wait wait) {
            hold.calls.add(wait.key);
            return true;
        }
        if (awaited != null) {
            // It waits for the items of a map, or for a fork.
            List<Key> calls = strand.frame.awaitedCalls();
            List<UserStrand> branches = strandsOf(strand.frame).stream()
                    .filter(other -> other != strand)
                    .toList();
            hold.calls.addAll(calls);
            open.addAll(branches);
            return !calls.isEmpty() || !branches.isEmpty();
        }
        Object releaser = releaserOf(strand);
        if (releaser instanceof UserStrand owner) {
            hold.owners.add(owner);
        }
        return releaser != null && open.add(releaser);
    }
}
