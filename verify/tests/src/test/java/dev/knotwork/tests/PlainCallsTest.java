package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Plain calls on a cluster, in functions and in {@code main}. */
class PlainCallsTest {
    @Test
    void independentCallsOverlapAndDependentOnesAreNamed() throws Exception {
        try (TestCluster cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=4");
                Command run =
                        cluster.knotwork("run", UserProgram.named("PlainCalls").jar())) {
            Command.Result result = run.await();

            assertThat(result.output().lines())
                    .containsExactly("3 3 true", "[true, true, true] For input string: \"first\" 15");
            assertThat(result.err())
                    .containsOnlyOnce("one at a time")
                    .containsPattern(
                            "PlainCalls.chained\\(PlainCalls.java:\\d+\\) run one at a time, because their arguments depend");

            try (Command fit =
                    cluster.knotwork("run", UserProgram.named("PlainCalls").jar(), "fit")) {
                Command.Result fitted = fit.await();

                assertThat(fitted.output().lines()).containsExactly("130");
                assertThat(fitted.err())
                        .contains("The calls at PlainCalls.fitted(")
                        .doesNotContain("lambda");
            }
        }
    }
}
