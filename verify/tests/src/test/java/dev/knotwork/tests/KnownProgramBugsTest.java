package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** Open bugs in which a program prints something else than in plain Java. */
class KnownProgramBugsTest extends OnSharedCluster {
    @Test
    @KnownBug(value = "3.6", sometimes = true)
    void anEndlessRecursionAfterAnItemThatThrowsIsNeverReached() throws Exception {
        UserProgram program = program("""
                @Knot static int walk(int n) {
                    if (n < 0) {
                        work(20_000);
                        throw new IllegalArgumentException();
                    }
                    return n == 0 ? sum(Knotwork.map(List.of(-1, 1), next -> walk(next))) : walk(n + 1);
                }

                public static void main(String[] args) {
                    try {
                        walk(0);
                    } catch (RuntimeException e) {
                        System.out.print(e.getClass());
                    }
                }
                """);
        showsADifference(program);
    }

    private void showsADifference(UserProgram program) throws Exception {
        String plain = program.plainOutput(Files.createDirectory(dir.resolve("plain")));
        String printed = cluster.run(program, Files.createDirectory(dir.resolve("cluster")));
        shows(() -> assertThat(printed).isEqualTo(plain));
    }
}
