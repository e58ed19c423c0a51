package dev.knotwork.stress;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EvaluationTest {
    /** The expected columns were printed by StressReference.java, the program that defines the model. */
    @ParameterizedTest
    @CsvSource({
        "1, 1000, 2, 0, d0c947888a7c4122, 107868, 261454, 0",
        "-7, 300, 3, 10, 43e0d213259263b2, 52035, 126402, 479085000",
        "42, 1, 1, 1000, 96da29f68756f6d1, 88, 222, 61000000",
        "9007199254740993, 5000, 4, 3, 0b98edf009d7df2a, 1013032, 2451424, 2822907000"
    })
    void agreesWithTheReference(
            long seed, int portfolios, int scenarios, int cost, String digest, long calls, long requests, long rounds) {
        assertThat(Evaluation.of(new Model(seed, portfolios, cost), scenarios))
                .isEqualTo(new Evaluation.Totals(HexFormat.fromHexDigitsToLong(digest), calls, requests, rounds));
    }

    @Test
    void plainJavaGivesTheReferenceDigest() {
        long digest = Request.all(new Model(1, 1000, 0), 2).stream()
                .mapToLong(r -> Evaluation.digestOf(r.portfolio(), r.scenario(), Request.value(r)))
                .sum();
        assertThat(digest).isEqualTo(0xd0c947888a7c4122L);
    }

    @Property(tries = 50, seed = "1")
    void jumpingEqualsBurning(@ForAll long state, @ForAll @LongRange(max = 100_000) long rounds) {
        assertThat(Jump.of(rounds).from(state)).isEqualTo(Valuation.burn(state, rounds));
    }
}
