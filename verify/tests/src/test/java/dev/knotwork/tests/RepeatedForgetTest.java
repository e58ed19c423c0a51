package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A parent that was made again because its draw had gone is still found once its predecessor goes too. */
class RepeatedForgetTest extends OnSharedCluster {
    /** No age is sure to fall between two runs. So a round counts only if each newer run's first result has stayed. */
    @Test
    void aSecondForgetKeepsTheParentThatTheFirstHadMadeAgain() throws Exception {
        UserProgram program = program("""
                @Knot static double draw(String name) { return Math.random(); }
                @Knot static double noisy(String name) { return draw(name) + Math.random(); }

                public static void main(String[] args) {
                    System.out.println(draw(args[0] + args[1]));
                    if (!args[1].equals("child")) System.out.println(noisy(args[0] + "child"));
                }
                """);
        for (int gap = 4, kept = 0; kept < 2; gap *= 2) {
            kept = 0;
            cluster.run(program, gap, "child");
            for (int step = 0; step == kept && step < 2; step++) {
                long between = System.nanoTime();
                Thread.sleep(Duration.ofSeconds(gap));
                List<String> before = cluster.run(program, gap, step).lines().toList();
                long age = Duration.ofNanos(System.nanoTime() - between).toSeconds();
                cluster.knotwork("forget", "--older-than=" + age + "s").await().output();

                // After the first, the parent must not be asked for until the gap has passed.
                List<String> after = (step == 0 ? cluster.run(program, "", gap + "0") : cluster.run(program, gap, step))
                        .lines()
                        .toList();
                kept += after.getFirst().equals(before.getFirst()) ? 1 : 0;
                if (kept == 2) {
                    assertThat(after).isEqualTo(before);
                }
            }
        }
    }
}
