package dev.knotwork.replication.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Address;
import dev.knotwork.replication.link.Membership;
import dev.knotwork.replication.raft.Progress;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Seat 0 of five leads. Ten entries are appended between two reviews. */
class SlowLeaderDetectorTest {
    private static final Membership SEATS = new Membership(
            IntStream.range(0, 5).mapToObj(seat -> new Address("c" + seat, 1)).toList(), 0);

    @Test
    void aLeaderWhoseLogCrawlsIsRelievedThoughItNeverStops() {
        assertThat(reliefs(SlowLeaderDetectorTest::crawling, SlowLeaderDetectorTest::sound))
                .startsWith(8);
    }

    @Test
    void soIsOneThatSyncsButAppliesSlowly() {
        assertThat(reliefs(review -> new Progress(10L * review, review), SlowLeaderDetectorTest::sound))
                .startsWith(8);
    }

    @Test
    void shortStallsAddUpIfTheyKeepComing() {
        assertThat(reliefs(review -> sound(review - review % 4), SlowLeaderDetectorTest::sound))
                .isNotEmpty();
    }

    @Test
    void aStallOfASecondNowAndThenIsForgiven() {
        IntFunction<Progress> leader = review -> sound(review % 30 < 5 ? review - review % 30 : review);
        assertThat(reliefs(leader, SlowLeaderDetectorTest::sound)).isEmpty();
    }

    @Test
    void aLeaderStaysIfItsFollowersAreNoFaster() {
        assertThat(reliefs(SlowLeaderDetectorTest::crawling, SlowLeaderDetectorTest::crawling))
                .isEmpty();
    }

    @Test
    void followersThatHaveGoneSilentDoNotCount() {
        assertThat(reliefs(review -> sound(1), review -> review < 7 ? sound(review) : Progress.NONE))
                .isEmpty();
    }

    @Test
    void thoseThatHaveAppliedMostComeFirstFromTheFavouriteOn() {
        Progress current = new Progress(20, 10);
        List<Progress> seats = List.of(Progress.NONE, current, new Progress(20, 2), current, current);
        SlowLeaderDetector pace = new SlowLeaderDetector(SEATS, 2);
        for (int review = 0; review < 10; review++) {
            pace.review(new Progress(10, 10), seats::get);
        }
        assertThat(pace.review(new Progress(10, 10), seats::get)).containsExactly(3, 4, 1, 2);
    }

    private static Progress sound(int review) {
        return new Progress(10L * review, 10L * review);
    }

    private static Progress crawling(int review) {
        return new Progress(review, review);
    }

    /** The reviews at which the followers are named. */
    private static List<Integer> reliefs(IntFunction<Progress> leader, IntFunction<Progress> follower) {
        SlowLeaderDetector pace = new SlowLeaderDetector(SEATS, 0);
        return IntStream.rangeClosed(1, 200)
                .filter(review -> !pace.review(
                                leader.apply(review), seat -> seat == 0 ? Progress.NONE : follower.apply(review))
                        .isEmpty())
                .boxed()
                .toList();
    }
}
