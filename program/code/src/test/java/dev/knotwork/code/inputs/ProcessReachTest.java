package dev.knotwork.code.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProcessReachTest {
    private static final List<String> NAMES = List.of("DESK_MARKET", "DESK_SHOCK");

    private static List<String> readBy(String script) {
        return ProcessReach.among(NAMES, new ProcessBuilder("sh", "-c", script));
    }

    @ParameterizedTest
    @ValueSource(strings = {"echo 1", "cat a | wc -l >b 2>&1", "if test -f a; then mkdir b; fi", "A=1 cat $(echo a)"})
    void codeThatIsAllInSightReadsNoneThatItDoesNotName(String script) {
        assertThat(readBy(script)).isEmpty();
        assertThat(readBy(script + "; echo $DESK_SHOCK")).containsExactly("DESK_SHOCK");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "env",
                "set",
                "cat a | printenv",
                "echo `env`",
                "A=1 env",
                "$1",
                ". ./a",
                "eval a",
                "sh a",
                "cat /proc/self/environ"
            })
    void anyOtherMayReadThemAll(String script) {
        assertThat(readBy(script)).isEqualTo(NAMES);
    }

    @Test
    void anExecutableNamesWhatItReads() {
        assertThat(ProcessReach.among(List.of("DESK_SHOCK", "TIME_STYLE"), new ProcessBuilder("ls")))
                .containsExactly("TIME_STYLE");
    }
}
