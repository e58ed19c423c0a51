package dev.knotwork.code.settings;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.code.inputs.EnvironmentProbe;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Stamped;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** An update of the JDK brings new zone rules, which must not replace a first answer. */
class JdkUpdatesTest {
    private static final byte[] OUTCOME = new byte[4];

    @Test
    void aNewFirstAnswerHasTheSameStampUnderAnyEdition() {
        assertThat(saved(stamps("Asia/Tokyo", "2026a"), OUTCOME))
                .isEqualTo(saved(stamps("Asia/Tokyo", "2025b"), OUTCOME))
                .isNotEqualTo(saved(stamps("Europe/London", "2026a"), OUTCOME));
    }

    @Test
    void soDoesOneOfAProgramThatHasReadTooMuchToList() {
        Stamps before = stamps("Asia/Tokyo", "2025b");
        IntStream.range(0, 200).forEach(each -> before.note(Environment.PROPERTY + each));
        byte[] stamp = Objects.requireNonNull(Stamped.stampOf(saved(before, OUTCOME)));
        Key key = new Key(1, 2);

        assertThat(stamps("Asia/Tokyo", "2026a").keyInstead(key, stamp)).isNull();
        assertThat(stamps("Europe/London", "2026a").keyInstead(key, stamp)).isNotNull();
    }

    private static Stamps stamps(String zone, String edition) {
        Stamps stamps = new Stamps(new EnvironmentProbe(List.of(), List.of())
                .read()
                .with(Map.of(Environment.ZONE, zone, Environment.ZONE_RULES, edition)));
        stamps.note(Environment.ZONE);
        stamps.note(Environment.ZONE_RULES);
        return stamps;
    }

    private static byte[] saved(Stamps stamps, byte[] outcome) {
        byte[] stamp = stamps.ofFirstAnswerAndProgram(new Bindings());
        return stamp == null ? outcome : Stamped.wrap(outcome, stamp);
    }
}
