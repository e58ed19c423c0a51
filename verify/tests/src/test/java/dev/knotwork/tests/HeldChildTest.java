package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.marks;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After a function has crashed, one long call of it is in the child that runs one call at a time. Other runs still end. */
@Tag("heavy")
class HeldChildTest {
    private static final String SOLVER = """
            static void await(String dir, String name) {
                while (!Probe.exists(dir, name)) work(20);
            }

            @Knot static int solve(String dir, int input) {
                List<long[]> grid = new ArrayList<>();
                while (input < -2) grid.add(new long[1 << 20]);
                if (input == -2) return gate(dir);
                if (input == -1) {
                    mark(dir, "long");
                    await(dir, "over");
                }
                return input;
            }

            @Knot static int gate(String dir) {
                mark(dir, "gate");
                await(dir, "long");
                return 7;
            }

            public static void main(String[] args) throws IOException {
                String dir = args[0];
                int from = Integer.parseInt(args[1]);
                mark(dir, "main");
                System.in.read();
                System.out.print(sum(Knotwork.map(upTo(Integer.parseInt(args[2])), i -> solve(dir, from + i))));
            }
            """;

    private TestCluster cluster;
    private UserProgram program;

    @TempDir
    Path dir;

    @BeforeEach
    void start() throws IOException {
        program = Snippets.program(SOLVER);
        cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=2", "--worker-heap=256m");
    }

    @AfterEach
    void stop() throws IOException {
        cluster.close();
    }

    @Test
    void soundCallsPassItAndStatusNamesIt() throws Exception {
        try (Command slow = solve(-1, 1);
                Command sound = solve(0, 20)) {
            crash();
            Snippets.release(slow);
            awaitMarks(dir, "long", 1);
            Snippets.release(sound);

            assertThat(sound.await().output()).isEqualTo("190");
            cluster.awaitStatus(status -> status.workers().stream()
                    .anyMatch(worker -> worker.longestCall() != null
                            && worker.longestCall().function().contains("solve")));
            assertEnds(slow);
            assertThat(marks(dir, "long")).isOne();
        }
    }

    @Test
    void anotherCrashGetsItsError() throws Exception {
        try (Command slow = solve(-1, 1);
                Command second = solve(-4, 1)) {
            crash();
            Snippets.release(slow);
            awaitMarks(dir, "long", 1);
            Snippets.release(second);

            assertThat(second.await().err()).contains("ran out of memory");
            assertEnds(slow);
        }
    }

    @Test
    void aParentThatWaitedInThatChildGoesOn() throws Exception {
        try (Command slow = solve(-1, 1);
                Command parent = solve(-2, 1)) {
            crash();
            Snippets.release(parent);
            awaitMarks(dir, "gate", 1);
            Snippets.release(slow);

            assertThat(parent.await().output()).isEqualTo("7");
            assertEnds(slow);
        }
    }

    private Command solve(int from, int count) throws IOException {
        return cluster.knotwork("run", program.jar(), dir, from, count);
    }

    /** The other two runs are ready by then, since a crash is held against its function for only 30 seconds. */
    private void crash() throws Exception {
        try (Command first = solve(-3, 1)) {
            awaitMarks(dir, "main", 3);
            Snippets.release(first);
            assertThat(first.await().err()).contains("ran out of memory");
        }
    }

    private void assertEnds(Command slow) throws Exception {
        Files.createFile(dir.resolve("over"));
        assertThat(slow.await().output()).isEqualTo("-1");
    }
}
