package dev.knotwork.cli.submit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class MainFlagsTest {
    private static final List<String> FLAGS =
            List.of("-Xmx1g", "-Dshock=25", "-ea:desk...", "-Xlog:gc", "-Djava.io.tmpdir=/scratch", "-javaagent:a.jar");

    @Test
    void theMachinesFlagsComeFromTheWorkerAndTheProgramsFromTheSubmitter() {
        assertThat(FLAGS.stream().filter(MainFlags.OF_WORKER)).containsExactly("-Xmx1g", "-Djava.io.tmpdir=/scratch");
        assertThat(MainFlags.ofSubmitter(FLAGS)).containsExactly("-ea:desk...");
        assertThat(MainFlags.properties(FLAGS, List.of("shock")))
                .containsEntry("shock", "25")
                .doesNotContainKey("java.io.tmpdir");
    }

    @ParameterizedTest
    @ValueSource(strings = {"db.password", "dbPass", "url", "java.naming.security.credentials", "user.language.x"})
    void aPropertyThatIsNotNamedIsNeitherSentNorDroppedInSilence(String name) {
        assertThatThrownBy(
                        () -> MainFlags.properties(List.of("-D" + name + "=swordfish", "-Dshock=1"), List.of("shock")))
                .hasMessageContaining("`--property " + name + "`")
                .hasMessageNotContaining("swordfish");
    }

    @Test
    void theLastValueCountsAndTheJdksSettingsNeedNoNaming() {
        List<String> flags =
                List.of("-Da=1", "-Da=2=3", "-Db", "-Dc=1", "-Dline.separator=\r\n", "-Dhttp.proxyPassword=x");

        assertThat(MainFlags.properties(flags, List.of("a", "b", "c=", "user.timezone=Asia/Tokyo")))
                .containsAllEntriesOf(
                        Map.of("a", "2=3", "b", "", "c", "", "line.separator", "\r\n", "user.timezone", "Asia/Tokyo"))
                .doesNotContainKey("http.proxyPassword");
    }

    @ParameterizedTest
    @CsvSource({
        "unset,takes NAME=VALUE",
        "=1,takes NAME=VALUE",
        "user.dir=/,is the worker's",
        "user.home=/,is the worker's"
    })
    void aBadPropertyIsRefused(String property, String reason) {
        assertThatThrownBy(() -> MainFlags.properties(List.of(), List.of(property)))
                .hasMessageContaining(reason);
    }
}
