package dev.knotwork.worker.call;

import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.values.Key;
import dev.knotwork.worker.core.AttemptHost;
import dev.knotwork.worker.restart.Restart;
import dev.knotwork.worker.slot.RunLane;
import dev.knotwork.worker.slot.Slots;
import dev.knotwork.worker.slot.Strand;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Ends the deadlocks that come of running calls side by side. The {@link WaitGraph} finds them, with the control
 * leader's help where a lock's holder waits for a call.
 *
 * <p>Nothing can make a thread give up its wait for a monitor. So the threads are left behind with their copy of the
 * program, and their attempts begin again, {@link Alone}. Each deadlock adds a function to those that run so.
 */
public final class Deadlocks {
    /** Of the calls of {@link #look}, one in so many does. */
    private static final int EVERY = 5;

    /** A message with more would be too large. */
    private static final int MOST_CALLS = 10_000;

    private final Slots slots;
    private final AttemptHost host;
    private final Consumer<WorkMessage.LockWait> report;

    /** The calls that the control leader has found to need a blocked one: before this look began, and since. */
    private Set<Key> stuck = Set.of();

    private Set<Key> confirmed = new HashSet<>();

    private int ticks;

    /** @param report takes what only the control leader can judge, whose word is then given to {@link #confirm} */
    public Deadlocks(Slots slots, AttemptHost host, Consumer<WorkMessage.LockWait> report) {
        this.report = report;
        this.slots = slots;
        this.host = host;
    }

    public void confirm(List<Key> calls) {
        confirmed.addAll(calls);
    }

    /** Call it ten times a second, on the scheduler's thread. */
    public void look() {
        if (++ticks % EVERY != 0) {
            return;
        }
        stuck = confirmed;
        confirmed = new HashSet<>();
        List<Strand> blocked = slots.lookAtBlocked();
        if (!blocked.isEmpty()) {
            WaitGraph graph = new WaitGraph(slots);
            Map<Object, List<UserStrand>> byReleaser = new LinkedHashMap<>();
            for (Strand strand : blocked) {
                Object releaser = graph.releaserOf((UserStrand) strand);
                if (releaser != null) {
                    byReleaser.computeIfAbsent(releaser, _ -> new ArrayList<>()).add((UserStrand) strand);
                }
            }
            Set<UserStrand> deadlocked = new LinkedHashSet<>();
            byReleaser.forEach((releaser, group) -> judge(graph.holdOf(releaser, group), group, deadlocked));
            end(deadlocked, graph);
        }
    }

    private void judge(WaitGraph.@Nullable Hold hold, List<UserStrand> group, Set<UserStrand> deadlocked) {
        if (hold == null || hold.calls().size() > MOST_CALLS) {
            return;
        }
        if (stuck.containsAll(hold.calls())) {
            checkLeftLocks(hold, group);
            deadlocked.addAll(group);
            deadlocked.addAll(hold.owners());
            return;
        }
        List<Key> calls = group.stream()
                .filter(strand -> strand.frame.task() == null && !strand.frame.isUnwanted() && strand.isDue())
                .map(strand -> strand.frame.key())
                .limit(MOST_CALLS)
                .toList();
        report.accept(new WorkMessage.LockWait(calls, List.copyOf(hold.calls())));
    }

    /** A monitor that all copies share, such as a string's, ends only with the JVM if a thread was left behind with it. */
    private static void checkLeftLocks(WaitGraph.Hold hold, List<UserStrand> group) {
        if (hold.calls().isEmpty()
                && !hold.owners().isEmpty()
                && hold.owners().stream().allMatch(Strand::isLeftBehind)
                && group.stream().anyMatch(strand -> strand.alone != null && !strand.isInSpoiledProgram())) {
            Restart.after(new Error("Calls have deadlocked on monitors that the whole JVM shares, such as strings."));
        }
    }

    private void end(Set<UserStrand> deadlocked, WaitGraph graph) {
        deadlocked.removeIf(Strand::isLeftBehind);
        // It costs a copy of the program, so it is not done on the word of a thread that has moved meanwhile.
        deadlocked.removeIf(strand -> slots.looksAtRest(strand) == 0);
        List<UserStrand.Level> levels = new ArrayList<>();
        deadlocked.forEach(strand -> levels.addAll(strand.levels()));
        for (UserStrand.Level level : levels) {
            Function function = level.function();
            if (function != null) {
                if (function.dispatcher.program.lessons.runAlone(function.name())) {
                    CallDispatcher.notice(
                            (RunLane) level.frame().lane(),
                            "Calls of " + function.label() + " have deadlocked on locks or permits, so a worker now"
                                    + " runs them one at a time. Make calls outside locks, and take locks in one order.");
                }
                function.dispatcher.program.spoil();
            }
        }
        for (UserStrand.Level level : levels) {
            graph.strandsOf(level.frame()).stream()
                    .filter(strand -> deadlocked.contains(strand) || strand.frame == level.frame())
                    .forEach(Strand::leaveBehind);
            host.startAgain(level.frame());
        }
    }
}
