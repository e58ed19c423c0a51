package dev.knotwork.code.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An update of the JDK brings new zone rules, which must not replace a first answer. */
class JdkUpdatesTest {
    private static final byte[] OUTCOME = new byte[4];

    @Test
    void aNewFirstAnswerHasTheSameStampUnderAnyEdition() {
        assertThat(stamps("Asia/Tokyo", "2026a").applyToFirstAnswer(OUTCOME))
                .isEqualTo(stamps("Asia/Tokyo", "2025b").applyToFirstAnswer(OUTCOME))
                .isNotEqualTo(stamps("Europe/London", "2026a").applyToFirstAnswer(OUTCOME));
    }

    private static Stamps stamps(String zone, String edition) {
        Stamps stamps = new Stamps(new EnvironmentProbe(List.of())
                .read()
                .with(Map.of(Environment.ZONE, zone, Environment.ZONE_RULES, edition)));
        stamps.note(Environment.ZONE);
        stamps.note(Environment.ZONE_RULES);
        return stamps;
    }
}
