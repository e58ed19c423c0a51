package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.classes;
import static dev.knotwork.tests.Snippets.client;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Open bugs of {@code run} and of {@code Cluster}. */
class KnownClientBugsTest extends OnSharedCluster {
    @Test
    @KnownBug("6.2")
    void aFunctionFindsAResourceInAHiddenFolder() throws Exception {
        UserProgram program = program("""
                @Knot static boolean has(String resource) { return Main.class.getResource(resource) != null; }

                public static void main(String[] args) {
                    try (Cluster cluster = Cluster.connect()) {
                        System.out.print(has("/.config/rate") + " " + cluster.call(() -> has("/.config/rate")));
                    }
                }
                """);
        Files.writeString(
                Files.createDirectory(classes(program).resolve(".config")).resolve("rate"), "0.05");

        String hereAndThere = client(cluster, program).await().output();

        shows(() -> assertThat(hereAndThere).isEqualTo("true true"));
    }

    @Test
    @KnownBug("snapshot-omits-entries")
    void aFunctionFindsAnEmptyFolder() throws Exception {
        UserProgram program = program("""
                @Knot static boolean hasOverrides() { return Main.class.getResource("/overrides") != null; }

                public static void main(String[] args) {
                    try (Cluster cluster = Cluster.connect()) {
                        System.out.print(hasOverrides() + " " + cluster.call(() -> hasOverrides()));
                    }
                }
                """);
        Files.createDirectory(classes(program).resolve("overrides"));

        String hereAndThere = client(cluster, program).await().output();

        shows(() -> assertThat(hereAndThere).isEqualTo("true true"));
    }

    @Test
    @KnownBug(value = "6.8", sometimes = true)
    void runWaitsForAThreadThatAVirtualThreadStarted() throws Exception {
        String printed = cluster.run(program("""
                @Knot static int value(int item) { return item * 10; }

                public static void main(String[] args) throws Exception {
                    System.out.println(value(2));
                    Thread.startVirtualThread(() -> Thread.ofPlatform().daemon(false).start(() -> {
                        work(5000);
                        System.out.println(value(1));
                    })).join();
                }
                """));

        shows(() -> assertThat(printed.lines()).containsExactly("20", "10"));
    }

    @Test
    @KnownBug(value = "ctrl-c-resumes-main", sometimes = true)
    void mainDoesNotGoOnAfterItsRunIsStopped() throws Exception {
        UserProgram program = program("""
                @Knot static int value(String dir) { mark(dir, "begun"); work(20_000); return 100; }

                public static void main(String[] args) {
                    try {
                        value(args[0]);
                    } catch (RuntimeException unpriced) {
                        mark(args[0], "went on");
                    }
                }
                """);
        Command run = cluster.knotwork("run", program.jar(), dir);
        awaitMarks(dir, "begun", 1);

        run.process().toHandle().destroy();
        run.await();

        shows(() -> assertThat(dir.resolve("went on")).doesNotExist());
    }

    @Test
    @KnownBug("6.9")
    void replayHasTheLocaleThatMainHadSet() throws Exception {
        UserProgram program = program("""
                @Knot static double rounded(double amount) { return Double.parseDouble(String.format("%.2f", amount)); }

                public static void main(String[] args) {
                    Locale.setDefault(Locale.GERMANY);
                    rounded(1.5);
                }
                """);
        String failure = cluster.knotwork("run", program.jar()).await().err();
        assertThat(failure).contains("NumberFormatException");
        Path saved = Path.of(failure.replaceFirst("(?s).*\\s(/\\S+\\.call).*", "$1"));

        Command.Result replay = cluster.knotwork("replay", program.jar(), Files.copy(saved, dir.resolve("failed.call")))
                .await();

        shows(() -> assertThat(replay.status()).as(replay.out()).isOne());
    }

    @Test
    @KnownBug("6.11")
    void aRefThatWasReadOutlastsItsClusterAndAFullHeap() throws Exception {
        UserProgram program = program("""
                @Knot static Ref<double[]> paths(int count) { return Ref.of(new double[count]); }

                public static void main(String[] args) {
                    Ref<double[]> paths;
                    try (Cluster cluster = Cluster.connect()) {
                        paths = cluster.call(() -> paths(1000));
                        System.out.println(paths.get().length);
                    }
                    try {
                        List<byte[]> held = new ArrayList<>();
                        while (true) held.add(new byte[10_000_000]);
                    } catch (OutOfMemoryError softReferencesAreCleared) {
                        System.out.println(paths.get().length);
                    }
                }
                """);

        Command.Result result = client(cluster, program, "-Xmx256m").await();

        assertThat(result.out()).as(result.err()).startsWith("1000\n");
        shows(() -> assertThat(result.output().lines()).containsExactly("1000", "1000"));
    }

    @Test
    @KnownBug(value = "6.12", sometimes = true)
    void aStreamOfLargeItemsFitsASmallHeapBehindASlowItem() throws Exception {
        UserProgram program = program("""
                @Knot static int count(String document) { work(document.startsWith("0:") ? 20_000 : 0); return 1; }

                public static void main(String[] args) {
                    Iterable<String> documents =
                            () -> IntStream.range(0, 3000).mapToObj(i -> i + ":" + "x".repeat(100_000)).iterator();
                    int[] total = {0};
                    try (Cluster cluster = Cluster.connect()) {
                        System.out.println(cluster.call(() -> count("")));
                        cluster.map(documents, document -> count(document), (document, one) -> total[0] += one);
                    }
                    System.out.println(total[0]);
                }
                """);

        Command.Result result = client(cluster, program, "-Xmx160m", "-XX:+ExitOnOutOfMemoryError")
                .await();

        assertThat(result.out()).as(result.err()).startsWith("1\n");
        shows(() -> assertThat(result.output().lines()).containsExactly("1", "3000"));
    }
}
