package dev.knotwork.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AbsenceTest {
    private static final long SECOND = 1_000_000_000;

    private final List<String> log = new ArrayList<>();
    private final Absence absence = new Absence("link", log::add, log::add);

    private void missFor(int from, int to) {
        for (int second = from; second < to; second++) {
            absence.missing(second * SECOND, second == from ? "silent" : "refused");
            absence.tick(second * SECOND);
        }
        absence.present(to * SECOND);
        absence.tick((to + 100) * SECOND);
    }

    @Test
    void aSlowStartAndShortGapsSayNothing() {
        missFor(0, 15);
        missFor(200, 202);

        assertThat(log).isEmpty();
    }

    @Test
    void aRefusalIsToldAtOnceAndNotAtEveryRetry() {
        for (int second = 0; second < 10; second++) {
            absence.missing(second * SECOND, Link.REFUSED + "wrong credentials");
            absence.tick(second * SECOND);
        }

        assertThat(log).containsExactly("No link for 0 s: refused: wrong credentials");
    }

    @Test
    void aLongOneIsToldOnceAMinuteAndWhenItEnds() {
        absence.present(0);
        missFor(10, 100);

        assertThat(log)
                .containsExactly(
                        "No link for 3 s: silent", "No link for 63 s: refused", "There is a link again, after 90 s");
    }
}
