package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.guard.jdk.ClassLocation;
import dev.knotwork.protocol.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cancel or a pause changes no answer by way of the threads that functions give work to. */
class HelperThreadsTest extends OnSharedCluster {
    @ParameterizedTest
    @ValueSource(strings = {"LOADED.get(dir)", "MODEL.paths()", "late(dir)", "Table.PATHS"})
    void aCancelLeavesNoFallbackInACacheThatAHelperFills(String lookUp) throws Exception {
        UserProgram program = program(new UserProgram(ClassLocation.of(Caffeine.class), ""), """
                static final com.github.benmanes.caffeine.cache.LoadingCache<String, Integer> LOADED =
                        com.github.benmanes.caffeine.cache.Caffeine.newBuilder().build(_ -> simulate());

                static final class Model {
                    private int paths;

                    int paths() {
                        if (paths == 0) paths = simulate();
                        return paths;
                    }
                }

                static final Model MODEL = new Model();

                @Cache static final Map<String, Integer> KEPT = new ConcurrentHashMap<>();

                static int late(String dir) {
                    int paths = simulate();
                    return KEPT.computeIfAbsent(dir, _ -> paths);
                }

                static final class Table { static final int PATHS = simulate(); }

                /** A thread that is named after a folder goes on until it is interrupted. */
                static int simulate() {
                    String dir = Probe.threadName();
                    if (dir.isEmpty()) return 100;
                    mark(dir, "begun");
                    while (!Thread.interrupted()) LockSupport.park(dir);
                    return -1;
                }

                @Knot static int rate(String dir, boolean isSlow) {
                    if (isSlow) mark(dir, "begun");
                    while (isSlow) work(20);
                    return 2;
                }

                @Knot static int value(String dir, boolean isSlow) throws Exception {
                    FutureTask<Integer> paths = new FutureTask<>(() -> %s);
                    Thread helper = Thread.ofPlatform().name(isSlow ? dir : "").start(paths);
                    try {
                        return rate(dir, isSlow) * paths.get();
                    } finally {
                        helper.interrupt();
                        helper.join();
                    }
                }

                public static void main(String[] args) throws Exception { System.out.print(value(args[0], args.length > 1)); }
                """.formatted(lookUp));
        Command first = cluster.knotwork("run", program.jar(), dir, "slow");
        awaitMarks(dir, "begun", 2);
        cancel(first);
        cluster.awaitStatus(status -> status.workers().stream().allMatch(worker -> worker.longestCall() == null));

        assertThat(cluster.run(program, dir)).isEqualTo("200");
    }

    /** Each wait runs out the first time only, as it would in a pause of the worker. */
    @ParameterizedTest
    @ValueSource(strings = {"waitInBody", "waitInHelper"})
    void aWaitThatRunsOutLeavesNoFallbackThereEither(String function) throws Exception {
        UserProgram program = program(new UserProgram(ClassLocation.of(Caffeine.class), ""), """
                static final com.github.benmanes.caffeine.cache.LoadingCache<String, Integer> LOADED =
                        com.github.benmanes.caffeine.cache.Caffeine.newBuilder().build(_ -> simulate());

                static int simulate() {
                    try {
                        return switch (Probe.threadName()) {
                            case "endless" -> new CompletableFuture<Integer>().get();
                            case "late" -> new CompletableFuture<Integer>().get(1, TimeUnit.MILLISECONDS);
                            default -> 100;
                        };
                    } catch (Exception e) {
                        return -1;
                    }
                }

                @Knot static int waitInBody(String dir) throws Exception {
                    boolean isFirst = isFirst(dir);
                    FutureTask<Integer> paths = new FutureTask<>(() -> LOADED.get(dir));
                    Thread helper = Thread.ofPlatform().name(isFirst ? "endless" : "").start(paths);
                    try {
                        return paths.get(1, isFirst ? TimeUnit.MILLISECONDS : TimeUnit.HOURS);
                    } catch (TimeoutException e) {
                        helper.interrupt();
                        return paths.get();
                    }
                }

                @Knot static int waitInHelper(String dir) throws Exception {
                    FutureTask<Integer> paths = new FutureTask<>(() -> LOADED.get(dir));
                    Thread.ofPlatform().name(isFirst(dir) ? "late" : "").start(paths);
                    return paths.get();
                }

                public static void main(String[] args) throws Exception { System.out.print(%s(args[0])); }
                """.formatted(function));

        assertThat(cluster.run(program, dir)).isEqualTo("100");
    }

    @Test
    void aCancelDoesNotFailTheInitializerThatAnotherRunNeeds() throws Exception {
        UserProgram program = program("""
                static final String DIR = "%s";

                static long spin() {
                    mark(DIR, "spinning");
                    for (long left = 1, steps = 0; ; left = left * 3 + 2, steps++) if (left == 0) return steps;
                }

                /** The first time, it goes on until it is stopped. */
                static long fill() { return Probe.exists(DIR, "cancelled") ? 7 : spin(); }

                static long byFuture() { return CompletableFuture.supplyAsync(Main::fill, Executors.newCachedThreadPool()).join(); }

                static final class Table { static final long VALUE = byFuture(); }

                @Knot static long endless() { return CompletableFuture.supplyAsync(Main::spin).join(); }

                @Knot static long value(int times) { mark(DIR, "asked"); return times * Table.VALUE; }

                public static void main(String[] args) {
                    System.out.print(args.length == 0 ? endless() : value(Integer.parseInt(args[0])));
                }
                """.formatted(dir));
        Command cancelled = cluster.knotwork("run", program.jar());
        awaitMarks(dir, "spinning", 1);
        List<Command> others = new ArrayList<>();
        for (int times = 1; times <= 2; times++) {
            others.add(cluster.knotwork("run", program.jar(), times));
            awaitMarks(dir, "spinning", 2);
            awaitMarks(dir, "asked", times);
        }
        Files.createFile(dir.resolve("cancelled"));
        cancel(cancelled);

        for (int times = 1; times <= 2; times++) {
            Command.Result result = others.get(times - 1).await();
            assertThat(result.out()).as(result.err()).isEqualTo(String.valueOf(7 * times));
        }
    }

    private static void cancel(Command run) throws IOException, InterruptedException {
        Matcher id = await().atMost(Command.LIMIT)
                .until(() -> Pattern.compile("knotwork: Run (\\w+)\\s").matcher(run.errSoFar()), Matcher::find);
        cluster.query(Status.Run.class, "cancel", id.group(1));
        run.await();
    }
}
