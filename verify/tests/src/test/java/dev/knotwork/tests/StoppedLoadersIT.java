package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** An item of a {@code map} in {@code main} is stopped inside a library's loader. It needs the dist profile, for Guava. */
class StoppedLoadersIT extends OnSharedCluster {
    private static final Path GUAVA =
            Path.of("../../examples/swaps/target/lib/guava-33.4.0-jre.jar").toAbsolutePath();

    @Test
    void itsFallbackIsNotKept() throws Exception {
        assertThat(run("twice(i) * RATE.get()").output()).isEqualTo("[3.0, 6.0]");
    }

    @Test
    void theRunEndsIfItsFallbackIsKeptBecauseItHasFilledAnotherCache() throws Exception {
        assertRightOrEnded(run("twice(i) * ONE.get() * RATE.get()"));
    }

    private static void assertRightOrEnded(Command.Result result) {
        if (result.status() == 0) { // The item that filled the first cache may have come second to the other.
            assertThat(result.output()).isEqualTo("[3.0, 6.0]");
        } else {
            assertThat(result.err()).contains("Fill that cache before the map");
        }
    }

    @Test
    void aStopThatIsCaughtOutsideTheLoaderDoesNoHarm() throws Exception {
        assertThat(run("twice(i) * ONE.get() * rate() * TWO.get() / 2").output())
                .isEqualTo("[3.0, 6.0]");
    }

    @Test
    void noCachedFutureKeepsTheStop() throws Exception {
        assertRightOrEnded(run("twice(i) * ONE.get() * LATER.get().join()"));
    }

    private static Command.Result run(String item) throws Exception {
        UserProgram program = program(new UserProgram(GUAVA.normalize(), ""), """
                static final Supplier<Double> ONE = com.google.common.base.Suppliers.memoize(() -> 1.0);

                static final Supplier<Double> TWO = com.google.common.base.Suppliers.memoize(() -> 2.0);

                static final Supplier<Double> RATE = com.google.common.base.Suppliers.memoize(() -> rate());

                static final Supplier<CompletableFuture<Double>> LATER = com.google.common.base.Suppliers.memoize(
                        () -> CompletableFuture.completedFuture(1.5).thenApply(rate -> {
                            java.util.logging.Logger.getLogger("rates").info("loading");
                            return rate;
                        }));

                static double rate() {
                    try {
                        java.util.logging.Logger.getLogger("rates").info("loading");
                        return 1.5;
                    } catch (Throwable failed) {
                        return 0.0;
                    }
                }

                @Knot static double twice(int i) { return 2 * i; }

                public static void main(String[] args) { System.out.print(Knotwork.map(List.of(1, 2), i -> %s)); }
                """.formatted(item));
        return cluster.knotwork("run", program.jar()).await();
    }
}
