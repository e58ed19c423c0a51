package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class KnownHangBugsTest extends OnSharedCluster {
    private static final Duration HANG = Duration.ofSeconds(12);

    @Test
    @KnownBug(value = "two-doors-deadlock", sometimes = true)
    void twoDoorsThatCallEachOtherUnderLocksEnd() throws Exception {
        UserProgram program = program("""
                static final Object RATES = new Object(), BONDS = new Object();
                static void meet(String dir) {
                    mark(dir, "begun");
                    while (Probe.marks(dir, "begun") < 2) work(10);
                }
                @Knot(acceptFirstAnswer = true, atOnce = 1) static int rate(String dir, boolean isDerived) {
                    meet(dir);
                    if (!isDerived) return 1;
                    synchronized (RATES) { return bond(dir, false); }
                }
                @Knot(acceptFirstAnswer = true, atOnce = 1) static int bond(String dir, boolean isDerived) {
                    meet(dir);
                    if (!isDerived) return 2;
                    synchronized (BONDS) { return rate(dir, false); }
                }
                @Knot static int trade(String dir, int id) { return id == 0 ? rate(dir, true) : bond(dir, true); }
                public static void main(String[] args) { System.out.print(sum(Knotwork.map(upTo(2), id -> trade(args[0], id)))); }
                """);
        try (Command run = cluster.knotwork("run", program.jar(), dir)) {
            awaitMarks(dir, "begun", 2);

            shows(() -> assertThat(run.process().waitFor(HANG)).as("ended").isTrue());
            assertThat(run.await().output()).isEqualTo("3");
        }
    }

    @Test
    @KnownBug(value = "limit-lost-to-other-run", sometimes = true)
    void aLimitHoldsForACallThatAnotherRunHasBegun() throws Exception {
        UserProgram program = program("""
                @Knot static int value(String dir) {
                    mark(dir, "begun");
                    while (!Probe.exists(dir, "over")) work(10);
                    return 1;
                }
                public static void main(String[] args) {
                    mark(args[0], "main");
                    System.out.print(value(args[0]));
                }
                """);
        try (Command _ = cluster.knotwork("run", program.jar(), dir)) {
            awaitMarks(dir, "begun", 1);
            try (Command limited = cluster.knotwork("run", "--call-limit=1s", program.jar(), dir)) {
                awaitMarks(dir, "main", 2);

                shows(() ->
                        assertThat(limited.process().waitFor(HANG)).as("ended").isTrue());
                assertThat(limited.await().err()).contains("call limit");
            }
        } finally {
            Files.createFile(dir.resolve("over"));
        }
    }
}
