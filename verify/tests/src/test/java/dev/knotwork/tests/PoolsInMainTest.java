package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Status;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Calls from a pool in {@code main} do not wait for each other, however few threads that has. */
class PoolsInMainTest extends OnSharedCluster {
    private static final int CALLS = 100;

    private static Command start(UserProgram program, Object... arguments) throws Exception {
        Map<String, String> environment = new HashMap<>(cluster.environment());
        environment.put("JAVA_TOOL_OPTIONS", "-Djava.util.concurrent.ForkJoinPool.common.parallelism=2");
        return Command.knotwork(environment, "run", program.jar(), arguments);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "upTo(count).parallelStream().mapToInt(i -> endless(dir, i)).sum()",
                "IntStream.range(0, count).parallel().forEach(i -> endless(dir, i))",
                "upTo(count).stream().map(i -> CompletableFuture.supplyAsync(() -> endless(dir, i))).toList().forEach(CompletableFuture::join)",
                "queued(pool -> upTo(count).forEach(i -> pool.submit(() -> endless(dir, i))))",
                "queued(pool -> upTo(count).forEach(i -> pool.execute(() -> endless(dir, i))))",
                "queued(pool -> upTo(count).forEach(i -> CompletableFuture.supplyAsync(() -> endless(dir, i), pool)))"
            })
    void allAreAcceptedBeforeAnyHasEnded(String loop) throws Exception {
        UserProgram program = program("""
                @Knot static int endless(String dir, int i) { work(Long.MAX_VALUE); return i; }

                /** The pool's threads begin once all its tasks are queued. */
                static void queued(Consumer<ExecutorService> fill) {
                    ExecutorService pool = Executors.newFixedThreadPool(2);
                    var filled = new CompletableFuture<Boolean>();
                    upTo(2).forEach(i -> pool.execute(filled::join));
                    fill.accept(pool);
                    filled.complete(true);
                }

                public static void main(String[] args) {
                    String dir = args[0];
                    int count = %d;
                    %s;
                }
                """.formatted(CALLS, loop));

        try (Command _ = start(program, dir)) {
            Status status = cluster.awaitStatus(now -> now.runs().stream().anyMatch(this::hasAll));
            Status.Run run =
                    status.runs().stream().filter(this::hasAll).findAny().orElseThrow();
            cluster.query(Status.Run.class, "cancel", run.id());
            assertThat(run.finished()).isZero();
        }
    }

    private boolean hasAll(Status.Run run) {
        return run.name().contains(String.valueOf(dir.getFileName())) && run.accepted() >= CALLS;
    }
}
