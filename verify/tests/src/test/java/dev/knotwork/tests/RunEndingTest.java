package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code run} ends a program as {@code java} does, with its threads, hooks and exit status. */
@SuppressWarnings("NullAway.Init")
class RunEndingTest extends OnSharedCluster {
    private static UserProgram endings;
    private static UserProgram stopped;

    @BeforeAll
    static void compile() throws IOException {
        endings = program("""
                @Knot static int value(int item) { return item * 10; }

                static void late() {
                    Thread.ofPlatform().daemon(false).start(() -> { work(1500); System.out.println(value(1)); });
                }

                static void relay(int left) { if (left == 0) late(); else new Thread(() -> relay(left - 1)).start(); }

                static void hook(Runnable action) { Runtime.getRuntime().addShutdownHook(new Thread(action)); }

                public static void main(String[] args) throws Exception {
                    System.out.println(value(2));
                    hook(() -> { System.out.println(value(7)); if (args[0].equals("hook halts")) Runtime.getRuntime().halt(3); });
                    switch (args[0]) {
                        case "virtual thread" -> Thread.startVirtualThread(Main::late).join();
                        case "common pool" -> CompletableFuture.runAsync(Main::late).join();
                        case "relay" -> relay(3000);
                        case "throws" -> { late(); throw new IllegalStateException(); }
                        case "exits" -> System.exit(4);
                        case "exits by reflection" -> System.class.getMethod("exit", int.class).invoke(null, 5);
                        case "halts" -> Runtime.getRuntime().halt(6);
                        default -> {}
                    }
                }
                """);
        stopped = program("""
                @Knot static int slow(String dir) { mark(dir, "begun"); work(600_000); return 100; }

                @Knot static int value(int item) { return item * 10; }

                public static void main(String[] args) {
                    Runtime.getRuntime().addShutdownHook(new Thread(() -> { work(500); System.out.print(value(8)); }));
                    Thread.ofPlatform().daemon().start(() -> {
                        while (!Files.exists(Path.of(args[0], "exit"))) work(20);
                        System.exit(9);
                    });
                    try {
                        slow(args[0]);
                    } finally {
                        mark(args[0], "went on");
                    }
                }
                """);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "virtual thread",
                "common pool",
                "relay",
                "throws",
                "exits",
                "exits by reflection",
                "halts",
                "hook halts"
            })
    void outputAndStatusAreThoseOfPlainJava(String how) throws Exception {
        String classPath = endings.jar() + File.pathSeparator + System.getProperty("java.class.path");
        Command plain = Command.java(Map.of(), "-cp", classPath, "Main", how);

        Command.Result run = cluster.knotwork("run", endings.jar(), how).await();

        Command.Result expected = plain.await();
        assertThat(expected.out()).startsWith("20\n");
        assertThat(run.out() + run.status()).as(run.err()).isEqualTo(expected.out() + expected.status());
    }

    @ParameterizedTest
    @ValueSource(ints = {143, 9})
    void aStoppedProgramRunsItsHooksAndMainDoesNotGoOn(int status) throws Exception {
        Command run = cluster.knotwork("run", stopped.jar(), dir);
        awaitMarks(dir, "begun", 1);

        if (status == 9) {
            Files.createFile(dir.resolve("exit"));
        } else {
            run.process().toHandle().destroy();
        }

        Command.Result result = run.await();
        assertThat(dir.resolve("went on")).doesNotExist();
        assertThat(result.out()).as(result.err()).isEqualTo("80");
        assertThat(result.status()).isEqualTo(status);
        assertThat(result.err()).contains("Cancelled the unfinished calls");
    }
}
