package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static dev.knotwork.tests.WrongAnswers.showsOtherThan;

import org.junit.jupiter.api.Test;

/** Open bugs in which a call gets a second answer, or disagrees with its callee. */
class KnownFirstAnswerBugsTest extends OnSharedCluster {
    @Test
    @KnownBug("filled-cache-draws-again")
    void anOrdinaryDrawStandsWhenItsArgumentsCacheIsFilled() throws Exception {
        UserProgram program = program("""
                static final class Curve { @Cache final double[] memo = new double[1]; }
                @Knot static double draw(Curve curve) { return Math.random(); }
                public static void main(String[] args) {
                    Curve curve = new Curve();
                    double first = draw(curve);
                    curve.memo[0] = 1;
                    System.out.print(draw(curve) == first);
                }
                """);

        showsOtherThan("true", cluster.knotwork("run", program.jar()));
    }

    @Test
    @KnownBug("11.6")
    void aFirstAnswerAgreesWithAnOrdinaryDrawThatWasForgotten() throws Exception {
        UserProgram program = program("""
                @Knot static double draw() { return Math.random(); }
                @Knot(acceptFirstAnswer = true) static double booked() { return draw(); }
                public static void main(String[] args) { System.out.print(booked() == draw()); }
                """);
        cluster.run(program);
        cluster.knotwork("forget", "--older-than=0s").await().output();

        showsOtherThan("true", cluster.knotwork("run", program.jar()));
    }
}
