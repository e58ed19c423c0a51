package dev.knotwork.stress;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BareThreadsTest {
    @Test
    void givesTheDigestOfTheEvaluation() {
        Model model = new Model(7, 200, 1);
        assertThat(BareThreads.digest(model, 3))
                .isEqualTo(Evaluation.of(model, 3).digest());
    }
}
