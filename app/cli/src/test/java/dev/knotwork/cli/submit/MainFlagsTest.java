package dev.knotwork.cli.submit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class MainFlagsTest {
    private static final List<String> FLAGS =
            List.of("-Xmx1g", "-Dshock=25", "-ea:desk...", "-Xlog:gc", "-Djava.io.tmpdir=/scratch", "-javaagent:a.jar");

    @Test
    void theMachinesFlagsComeFromTheWorkerAndTheProgramsFromTheSubmitter() {
        assertThat(FLAGS.stream().filter(MainFlags.OF_WORKER)).containsExactly("-Xmx1g", "-Djava.io.tmpdir=/scratch");
        assertThat(MainFlags.ofSubmitter(FLAGS)).containsExactly("-Dshock=25", "-ea:desk...");
    }

    @Test
    void aSecretIsNeitherSentNorDroppedInSilence() {
        assertThatThrownBy(() -> MainFlags.ofSubmitter(List.of("-Ddb.password=swordfish")))
                .hasMessageContaining("db.password")
                .hasMessageNotContaining("swordfish");
    }

    @Test
    void aSecretIsKnownByAnyWordOfItsName() {
        for (String name : List.of("aws.secretKey", "SECRET_KEY", "db.password.prod", "db.pwd", "db.pass")) {
            assertThatThrownBy(() -> MainFlags.ofSubmitter(List.of("-D" + name + "=x")))
                    .hasMessageContaining(name);
        }
        List<String> plain = List.of("-Dsecretary=x", "-Dtoken.limit=5", "-Dbypass=x", "-Dword=secret");
        assertThat(MainFlags.ofSubmitter(plain)).isEqualTo(plain);
    }
}
