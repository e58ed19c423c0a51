package dev.knotwork.code.branch;

import dev.knotwork.values.PinnedMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * What has been learned about running a program's code ahead. A lesson may cost the copy of the program in which it is
 * learned, so all its copies share these, and none refers to a class.
 */
public final class Lessons {
    /** A helper that passes lambdas on is told apart by its callers. */
    private static final int FRAMES = 3;

    /** The functions that have joined a fork under a lock that the branch may need. Their forks run where they are made. */
    public final Set<String> joinUnderLock = PinnedMap.newSet();

    private final Map<List<String>, LambdaSite> sites = new PinnedMap<>();
    private final Set<String> deadlocked = PinnedMap.newSet();

    /** When each routine last cost a copy by being stopped ahead of its turn. */
    private final Map<String, Long> stoppedAt = new PinnedMap<>();

    /** A routine has been in a deadlock, so its calls are to run one at a time. Returns whether that is news. */
    public boolean runAlone(String routine) {
        return deadlocked.add(routine);
    }

    public boolean runsAlone(String routine) {
        return !deadlocked.isEmpty() && deadlocked.contains(routine);
    }

    /** A routine is not to be begun ahead of its turn for a while. The first answer that it lacked may be saved by then. */
    public void keepToTurn(String routine) {
        stoppedAt.put(routine, System.nanoTime());
    }

    public boolean isKeptToTurn(String routine) {
        Long since = stoppedAt.isEmpty() ? null : stoppedAt.get(routine);
        return since != null && System.nanoTime() - since < BranchLimits.KEPT_TO_TURN.toNanos();
    }

    /** How many have been learned of the kinds that can cost a copy. It only grows, and the program's size bounds it. */
    public int count() {
        int count = joinUnderLock.size() + deadlocked.size();
        for (LambdaSite site : sites.values()) {
            count += (site.careful ? 1 : 0) + (site.conflicted ? 1 : 0);
        }
        return count;
    }

    /** The site of the {@code map} or {@code fork} that this thread is calling. */
    LambdaSite here() {
        return sites.computeIfAbsent(LambdaSite.places(FRAMES), _ -> new LambdaSite());
    }
}
