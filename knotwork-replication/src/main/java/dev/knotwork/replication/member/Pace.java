package dev.knotwork.replication.member;

import dev.knotwork.replication.raft.Progress;
import java.util.Arrays;
import java.util.OptionalInt;
import java.util.function.IntFunction;

/**
 * Finds a follower that would lead faster. An answer waits for the leader's own sync and apply, so its disk holds up the
 * whole group. A leader is compared with its followers, and not with a clock: if all disks are slow, a change of leader
 * only adds to the wait.
 *
 * <p>Time is counted in reviews, so that a pause of the whole process counts once.
 */
final class Pace {
    /** Being behind in one review is forgiven after so many in step. */
    private static final int PENALTY = 4;

    /** Seven reviews in a row, which is two seconds. */
    private static final int LIMIT = 7 * PENALTY;

    private final Progress[] before;
    private final int[] scores;

    Pace(int seats) {
        before = new Progress[seats];
        Arrays.fill(before, Progress.NONE);
        scores = new int[seats];
    }

    /**
     * Notes whether the leader has come as far as each follower had at the last review.
     *
     * @return once a follower has kept ahead, the seat of the one that is furthest on. The count then starts again.
     */
    OptionalInt review(Progress own, IntFunction<Progress> followers) {
        boolean outpaced = false;
        int best = 0;
        for (int seat = 0; seat < scores.length; seat++) {
            Progress now = followers.apply(seat);
            boolean ahead = !own.reaches(before[seat]) && !own.reaches(now);
            scores[seat] = ahead ? scores[seat] + PENALTY : Math.max(0, scores[seat] - 1);
            outpaced |= scores[seat] >= LIMIT;
            before[seat] = now;
            if (now.total() > before[best].total()) {
                best = seat;
            }
        }
        if (!outpaced) {
            return OptionalInt.empty();
        }
        Arrays.fill(scores, 0);
        return OptionalInt.of(best);
    }
}
