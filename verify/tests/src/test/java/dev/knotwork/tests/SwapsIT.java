package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The example on OpenGamma Strata, as Maven built it. It needs the dist profile. */
class SwapsIT {
    private static final Path JAR = Path.of("../../examples/swaps/target/swaps.jar");

    @Test
    void aModelOnALibrarysOwnTypesGivesPlainJavasTotalAndFitsEachCurveOnce() throws Exception {
        String plain =
                Command.java(Map.of(), "-cp", JAR, "swaps.OneMachine").await().output();
        assertThat(plain).contains("EUR", "GBP", "USD");
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=2")) {
            Command.Result cold = cluster.knotwork("run", JAR).await();
            assertThat(cold.output()).isEqualTo(plain);
            // Three currencies under three shocks, for 120 valuations.
            assertThat(cold.err()).containsPattern("Quotes.curve\\(.*\\) +120 +9 ");

            Command.Result saved = cluster.knotwork("run", JAR).await();
            assertThat(saved.output()).isEqualTo(plain);
            assertThat(saved.err()).containsPattern("Book.value\\(Quotes, Shock\\) +12 +0 ");
        }
    }
}
