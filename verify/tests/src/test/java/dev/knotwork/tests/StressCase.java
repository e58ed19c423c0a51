package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.List;

/** A size of the stress model, with what the model's stand-alone reference program gives for it. */
record StressCase(long seed, int portfolios, int scenarios, int cost, String digest, long distinctCalls) {
    /** Twelve deep, with a fan-out of 500, as the model is from 1,000 portfolios up. */
    static final StressCase ONE_SCENARIO = new StressCase(12, 1000, 1, 0, "54c0dfa0c854ab2d", 50_114);

    static final StressCase TWO_SCENARIOS = new StressCase(11, 1000, 2, 0, "a597c689282f43ff", 114_094);

    /** About 25 seconds of CPU, which is long enough to be interrupted twice. */
    static final StressCase SLOW = new StressCase(13, 1000, 3, 100, "0a9656852a963fff", 160_170);

    List<Object> arguments() {
        return List.of(
                "stress",
                "--json",
                "--seed",
                seed,
                "--portfolios",
                portfolios,
                "--scenarios",
                scenarios,
                "--cost",
                cost);
    }

    /** Checks the answer of a run, and returns how many bodies it started. */
    long executionsOf(Command run) throws IOException, InterruptedException {
        JsonNode result = run.await().json();
        assertThat(result.required("digest").asText()).isEqualTo(digest);
        assertThat(result.required("correct").asBoolean()).isTrue();
        assertThat(result.required("distinct_calls").asLong()).isEqualTo(distinctCalls);
        return result.required("executions").asLong();
    }
}
