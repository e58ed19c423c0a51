package dev.knotwork.replication.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.replication.raft.Message.Envelope;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Five blank members found a group, over links and disks that stall as those of processes that have just started do. */
class FoundingTest {
    private static final int MEMBERS = 5;

    @Test
    void aNewGroupNeverTakesItsFirstEntryForALostOne() {
        // About one founding in 50,000 has the race, and these two are such.
        IntStream seeds = IntStream.concat(IntStream.of(23_937, 57_484), IntStream.range(0, 500));
        assertThat(seeds.filter(seed -> new Founding(seed).beginsAnEra()))
                .as("seeds")
                .isEmpty();
    }

    private static final class Founding {
        private record Event(long at, long number, Runnable action) {}

        private final PriorityQueue<Event> events =
                new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::number));
        private final Raft[] members = new Raft[MEMBERS];
        private final SplittableRandom random;
        private long now;
        private long numbers;

        Founding(long seed) {
            random = new SplittableRandom(seed);
            for (int seat = 0; seat < MEMBERS; seat++) {
                Raft.Options options = new Raft.Options(
                        seat, Placement.everywhere(MEMBERS, 4), Timing.ALL_PEERS_MILLIS, random.split());
                Raft.Stored blank = new Raft.Stored(HardState.blank(MEMBERS), Position.FOUNDING, List.of(), false);
                members[seat] = new Raft(options, blank, new Machine(seat));
            }
        }

        /** It runs until every member has the first entry. */
        boolean beginsAnEra() {
            Arrays.stream(members).forEach(this::keepTicking);
            while (Arrays.stream(members).anyMatch(member -> member.log().lastIndex() == 0)) {
                Event event = events.remove();
                now = event.at;
                assertThat(now).isLessThan(60_000);
                event.action.run();
            }
            return Arrays.stream(members).anyMatch(member -> new Position(member.term(), 0).era() > 0);
        }

        private void keepTicking(Raft member) {
            member.tick();
            at(now + Timing.TICK_MILLIS, () -> keepTicking(member));
        }

        private void at(long time, Runnable action) {
            events.add(new Event(time, numbers++, action));
        }

        private final class Machine implements RaftHost {
            private final int seat;

            /** When the last message to each peer arrives. The member's own place is for its disk. */
            private final long[] busyUntil = new long[MEMBERS];

            private final int[] longest = new int[MEMBERS];

            Machine(int seat) {
                Arrays.setAll(longest, lane -> 2 << random.nextInt(lane == seat ? 7 : 9));
                Arrays.setAll(busyUntil, lane -> lane == seat ? 0 : random.nextInt(400));
                this.seat = seat;
            }

            private void inOrder(int lane, Runnable action) {
                long delay = random.nextInt(longest[lane]);
                busyUntil[lane] = Math.max(busyUntil[lane], now + delay);
                at(busyUntil[lane], action);
            }

            @Override
            public long nowMillis() {
                return now;
            }

            @Override
            public void send(int to, Envelope envelope) {
                inOrder(to, () -> members[to].receive(seat, envelope));
            }

            @Override
            public void save(HardState state) {
                inOrder(seat, () -> members[seat].synced(1));
            }

            @Override
            public void append(List<Entry> entries) {
                inOrder(seat, () -> members[seat].synced(1));
            }

            @Override
            public void wantCheckpoint(int from) {}

            @Override
            public void unwantCheckpoint() {}

            @Override
            public void wantEmptyCheckpoint(Position at) {}
        }
    }
}
