package dev.knotwork.replication.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Address;
import dev.knotwork.replication.link.Seats;
import dev.knotwork.replication.raft.Progress;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Seat 0 of five leads. Ten entries are appended between two reviews. */
class PaceTest {
    private static final Seats SEATS = new Seats(
            IntStream.range(0, 5).mapToObj(seat -> new Address("c" + seat, 1)).toList(), 0);

    @Test
    void aLeaderWhoseLogCrawlsIsRelievedThoughItNeverStops() {
        assertThat(reliefs(PaceTest::crawling, 3, PaceTest::sound)).startsWith(8);
    }

    @Test
    void soIsOneThatSyncsButAppliesSlowly() {
        assertThat(reliefs(review -> new Progress(10L * review, review), 3, PaceTest::sound))
                .startsWith(8);
    }

    @Test
    void shortStallsAddUpIfTheyKeepComing() {
        assertThat(reliefs(review -> sound(review - review % 4), 4, PaceTest::sound))
                .isNotEmpty();
    }

    @Test
    void aStallOfASecondNowAndThenIsForgiven() {
        IntFunction<Progress> leader = review -> sound(review % 30 < 5 ? review - review % 30 : review);
        assertThat(reliefs(leader, 4, PaceTest::sound)).isEmpty();
    }

    @Test
    void aLeaderStaysIfItsFollowersAreNoFaster() {
        assertThat(reliefs(PaceTest::crawling, 4, PaceTest::crawling)).isEmpty();
    }

    @Test
    void aLeaderStaysIfAnElectionWouldNeedItsOwnVote() {
        assertThat(reliefs(PaceTest::crawling, 2, PaceTest::sound)).isEmpty();
    }

    @Test
    void followersThatHaveGoneSilentDoNotCount() {
        assertThat(reliefs(review -> sound(1), 4, review -> review < 7 ? sound(review) : Progress.NONE))
                .isEmpty();
    }

    @Test
    void theFirstFromTheFavouriteOnThatHasAppliedMostIsNamed() {
        Progress current = new Progress(20, 10);
        List<Progress> seats = List.of(Progress.NONE, current, new Progress(20, 2), current, current);
        Pace pace = new Pace(SEATS, 2);
        assertThat(IntStream.range(0, 10).boxed().flatMap(_ -> pace.review(new Progress(10, 10), seats::get).stream()))
                .containsExactly(3);
    }

    private static Progress sound(int review) {
        return new Progress(10L * review, 10L * review);
    }

    private static Progress crawling(int review) {
        return new Progress(review, review);
    }

    /** The reviews at which a successor is named, with so many followers up. */
    private static List<Integer> reliefs(IntFunction<Progress> leader, int up, IntFunction<Progress> follower) {
        Pace pace = new Pace(SEATS, 0);
        return IntStream.rangeClosed(1, 200)
                .filter(review -> pace.review(
                                leader.apply(review),
                                seat -> seat >= 1 && seat <= up ? follower.apply(review) : Progress.NONE)
                        .isPresent())
                .boxed()
                .toList();
    }
}
