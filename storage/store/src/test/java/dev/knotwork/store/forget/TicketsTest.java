package dev.knotwork.store.forget;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TicketsTest {
    private static final long NOW = Instant.parse("2027-01-05T10:00:00Z").toEpochMilli();

    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void aSecondRestoreOutranksAllThatCameOfTheFirst() {
        long ticket = Tickets.afterDoubt(Tickets.ofMending(1, NOW));
        for (int forgettings = 0; forgettings < 10; forgettings++) {
            ticket = Tickets.after(ticket, Forgetting.FirstAnswers.KEEP, random);
        }

        assertThat(Tickets.ofMending(1, NOW + 60_000)).isGreaterThan(ticket).matches(Tickets::isInDoubt);
    }

    @Test
    void restoresBeginDifferentPastsWhateverTheClocksSay() {
        for (long now : new long[] {1, NOW, Long.MAX_VALUE}) {
            long ticket = Tickets.ofMending(1, now);

            assertThat(LongStream.generate(() -> Tickets.pastAfter(ticket, random))
                            .limit(100))
                    .doesNotHaveDuplicates()
                    .allMatch(past -> ticket > 1 && past > ticket && past <= Tickets.afterDoubt(ticket));
        }
    }
}
