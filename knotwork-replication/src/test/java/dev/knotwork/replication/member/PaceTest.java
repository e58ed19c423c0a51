package dev.knotwork.replication.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.replication.raft.Progress;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Seat 0 leads, seat 1 is down, and seat 2 follows. Ten entries are appended between two reviews. */
class PaceTest {
    @Test
    void aLeaderWhoseLogCrawlsIsRelievedThoughItNeverStops() {
        assertThat(reliefs(review -> new Progress(review, review), PaceTest::sound))
                .startsWith(8);
    }

    @Test
    void soIsOneThatSyncsButAppliesSlowly() {
        assertThat(reliefs(review -> new Progress(10L * review, review), PaceTest::sound))
                .startsWith(8);
    }

    @Test
    void shortStallsAddUpIfTheyKeepComing() {
        assertThat(reliefs(review -> sound(review - review % 4), PaceTest::sound))
                .isNotEmpty();
    }

    @Test
    void aStallOfASecondNowAndThenIsForgiven() {
        IntFunction<Progress> leader = review -> sound(review % 30 < 5 ? review - review % 30 : review);
        assertThat(reliefs(leader, PaceTest::sound)).isEmpty();
    }

    @Test
    void aLeaderStaysIfItsFollowersAreNoFaster() {
        IntFunction<Progress> crawling = review -> new Progress(review / 20, review / 20);
        assertThat(reliefs(crawling, crawling)).isEmpty();
    }

    @Test
    void aFollowerThatHasGoneSilentIsNotNamed() {
        assertThat(reliefs(review -> sound(1), review -> review < 7 ? sound(review) : Progress.NONE))
                .isEmpty();
    }

    @Test
    void theFollowerThatIsFurthestOnIsNamed() {
        Pace pace = new Pace(3);
        List<Progress> seats = List.of(Progress.NONE, new Progress(20, 2), new Progress(20, 10));
        assertThat(IntStream.range(0, 10).flatMap(review -> pace.review(new Progress(10, 10), seats::get).stream()))
                .containsExactly(2);
    }

    private static Progress sound(int review) {
        return new Progress(10L * review, 10L * review);
    }

    /** The reviews at which the follower is named. */
    private static List<Integer> reliefs(IntFunction<Progress> leader, IntFunction<Progress> follower) {
        Pace pace = new Pace(3);
        return IntStream.rangeClosed(1, 200)
                .filter(review ->
                        pace.review(leader.apply(review), seat -> seat == 2 ? follower.apply(review) : Progress.NONE)
                                        .orElse(-1)
                                == 2)
                .boxed()
                .toList();
    }
}
