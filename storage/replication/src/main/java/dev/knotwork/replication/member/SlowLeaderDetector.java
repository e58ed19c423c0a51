package dev.knotwork.replication.member;

import dev.knotwork.replication.link.Membership;
import dev.knotwork.replication.raft.Progress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Finds the followers that would lead faster. An answer waits for the leader's own sync and apply, so its disk holds up
 * the whole group. It is compared with its followers, and not with a clock, since all disks may be slow.
 *
 * <p>Time is counted in reviews, so that a pause of the whole process counts once.
 */
final class SlowLeaderDetector {
    /** Being behind in one review is forgiven after so many in step. */
    private static final int PENALTY = 4;

    /** Seven reviews in a row, which is two seconds. */
    private static final int LIMIT = 7 * PENALTY;

    private final Membership seats;
    private final int favourite;
    private final Progress[] before;
    private final int[] scores;

    /** Among equal followers, those from this seat on come first. */
    SlowLeaderDetector(Membership seats, int favourite) {
        this.seats = seats;
        this.favourite = favourite;
        before = new Progress[seats.count()];
        Arrays.fill(before, Progress.NONE);
        scores = new int[seats.count()];
    }

    /**
     * Notes whether the leader has come as far as each follower had at the last review.
     *
     * @return the seats that have kept ahead, with those that have applied most first
     */
    List<Integer> review(Progress own, IntFunction<Progress> followers) {
        List<Integer> faster = new ArrayList<>();
        for (int turn = 0; turn < seats.count(); turn++) {
            int seat = Math.floorMod(favourite + turn, seats.count());
            Progress now = followers.apply(seat);
            boolean ahead = !own.reaches(before[seat]) && !own.reaches(now);
            scores[seat] = Math.clamp(scores[seat] + (ahead ? PENALTY : -1L), 0, LIMIT);
            before[seat] = now;
            if (scores[seat] == LIMIT) {
                faster.add(seat);
            }
        }
        faster.sort(Comparator.comparingLong(seat -> -before[seat].applied()));
        return faster;
    }
}
