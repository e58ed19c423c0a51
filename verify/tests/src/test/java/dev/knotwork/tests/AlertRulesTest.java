package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class AlertRulesTest {
    private static final Path RULES = Path.of("../../knotwork-dist/prometheus/alerts.yml");
    private static final Path CASES = Path.of("src/test/resources/alerts-test.yml");

    @Test
    void promtoolAcceptsTheRulesAndFindsThatEachFiresWhenItShould() throws Exception {
        assumeTrue(run("sh", "-c", "command -v promtool").status() == 0, "promtool is not installed");

        run("promtool", "check", "rules", RULES).output();
        run("promtool", "test", "rules", CASES).output();
        assertThat(Files.readString(CASES)).contains(inRules("alert: (\\w+)"));
    }

    /** The manual is checked against what is served. */
    @Test
    void theRulesUseOnlyMetricsThatTheManualHas() throws Exception {
        assertThat(Files.readString(Path.of("../../docs/monitoring.md")))
                .contains(inRules("knotwork_(\\w+?)(_bucket)?\\b").stream()
                        .map(name -> "`" + name + "`")
                        .toList());
    }

    private static List<String> inRules(String pattern) throws Exception {
        return Pattern.compile(pattern)
                .matcher(Files.readString(RULES))
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    private static Command.Result run(Object... words) throws Exception {
        return Command.start(Map.of(), words).await();
    }
}
