package dev.knotwork.replication.driver;

import static dev.knotwork.replication.driver.Verdicts.PATIENCE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.replication.link.Verdict;
import dev.knotwork.replication.raft.Entry;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class VerdictsTest {
    private static final long TERM = 3;

    private final Verdicts leader = new Verdicts();
    private final Verdicts follower = new Verdicts();

    @Test
    void aVerdictCoversOnlyTheUnbrokenRowOfWholeEntriesOfItsTerm() {
        entries(1, 6).forEach(entry -> leader.applied(entry, entry.index != 3));
        follower.hear(leader.own());
        assertThat(entries(1, 8))
                .filteredOn(follower::covers)
                .extracting(entry -> entry.index)
                .containsExactly(4L, 5L, 6L);
        assertThat(follower.covers(new Entry(TERM + 1, 5, 1))).isFalse();

        leader.applied(new Entry(TERM, 8, 1), true);
        assertThat(leader.own()).isEqualTo(new Verdict(TERM, 8, 8));
        leader.applied(new Entry(TERM + 1, 9, 1), true);
        assertThat(leader.own()).isEqualTo(new Verdict(TERM + 1, 9, 9));
    }

    @Test
    void aFollowerWaitsForTheNextVerdictButNotInALaterTerm() {
        follower.hear(new Verdict(TERM, 1, 2));
        assertThat(follower.due(entries(1, 4), 4, TERM, 0)).hasSize(2);
        assertThat(follower.due(entries(3, 4), 4, TERM, 1)).isEmpty();
        assertThat(follower.due(entries(3, 4), 4, TERM + 1, 1)).hasSize(2);
    }

    @Test
    void aLeaderThatCrawlsDoesNotHoldItsFollowersInStep() {
        follower.hear(new Verdict(TERM, 1, 2));
        assertThat(follower.due(entries(3, 6), 6, TERM, 0)).isEmpty();
        follower.hear(new Verdict(TERM, 1, 3));
        assertThat(follower.due(entries(3, 6), 6, TERM, PATIENCE_NANOS - 1)).hasSize(1);
        assertThat(follower.due(entries(4, 6), 6, TERM, PATIENCE_NANOS)).hasSize(3);
        assertThat(follower.due(entries(7, 7), 7, TERM, PATIENCE_NANOS)).hasSize(1);
    }

    private static List<Entry> entries(long first, long last) {
        return LongStream.rangeClosed(first, last)
                .mapToObj(index -> new Entry(TERM, index, 1))
                .toList();
    }
}
