package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.client;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.cli.local.Jvm;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a {@code Cluster} keeps, and does not keep, in a small heap. */
class ClientMemoryTest extends OnSharedCluster {
    @Test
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
        assertThat(result.output().lines()).containsExactly("1000", "1000");
    }

    @Test
    void aStreamOfLargeItemsFitsASmallHeapBehindASlowItem() throws Exception {
        UserProgram program = program("""
                @Knot static int count(String document) { work(document.startsWith("0:") ? 20_000 : 0); return 1; }

                public static void main(String[] args) {
                    Iterable<String> documents = new AbstractList<>() {
                        public String get(int i) { return i + ":" + "x".repeat(100_000); }
                        public int size() { return 3000; }
                    };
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
        assertThat(result.output().lines()).containsExactly("1", "3000");
    }

    @Test
    void aStreamOfItemsThatHoldRefsFitsASmallHeap() throws Exception {
        UserProgram program = program("""
                @Knot static int count(int i, Ref<double[]> paths) { work(i == 0 ? 8000 : 0); return 1; }

                record Item(int i, Ref<double[]> paths) {}

                public static void main(String[] args) {
                    Iterable<Item> items = new AbstractList<>() {
                        public Item get(int i) { return new Item(i, Ref.of(new double[25_000])); }
                        public int size() { return 1500; }
                    };
                    int[] total = {0};
                    try (Cluster cluster = Cluster.connect()) {
                        cluster.map(items, item -> count(item.i, item.paths), (item, one) -> total[0] += one);
                    }
                    System.out.println(total[0]);
                }
                """);

        Command.Result result = client(cluster, program, "-Xmx160m", "-XX:+ExitOnOutOfMemoryError")
                .await();

        assertThat(result.output().lines()).containsExactly("1500");
    }

    @Test
    void largeAnswersAfterSmallOnesFitASmallHeapBehindASlowConsumer() throws Exception {
        UserProgram program = program("""
                static byte[] filled(int item) {
                    byte[] bytes = new byte[item < 2000 ? 1 : 200_000];
                    Arrays.fill(bytes, (byte) item);
                    return bytes;
                }

                public static void main(String[] args) {
                    int[] right = {0};
                    try (Cluster cluster = Cluster.connect()) {
                        cluster.map(upTo(3500), item -> { work(item == 2000 ? 5000 : 0); return filled(item); }, (item, bytes) -> {
                            work(item == 2000 ? 3000 : 0);
                            right[0] += Arrays.equals(bytes, filled(item)) ? 1 : 0;
                        });
                    }
                    System.out.println(right[0]);
                }
                """);

        Command.Result result = client(cluster, program, "-Xmx160m", "-XX:+ExitOnOutOfMemoryError")
                .await();

        assertThat(result.output().lines()).containsExactly("3500");
    }

    @Test
    void aMapInMainThatPassesEachCallALargeCopyFitsASmallHeap() throws Exception {
        UserProgram program = program("""
                @Knot static int calibrate() { work(15_000); return 1; }
                @Knot static int value(double[] factors, int i) { return (int) factors[i] * calibrate(); }
                static double[] bumped(int i) {
                    double[] factors = new double[500_000];
                    factors[i] = 1;
                    return factors;
                }
                public static void main(String[] args) { System.out.print(sum(Knotwork.map(upTo(100), i -> value(bumped(i), i)))); }
                """);

        List<String> java = Jvm.commandNamed("run");
        Jvm.override(java, "-Xmx256m");
        try (Command run = Command.start(cluster.environment(), java, program.jar())) {
            assertThat(run.await().output()).isEqualTo("100");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"value(bumped(i), i)", "Math.abs(value(bumped(i), i))"})
    void itemsInMainThatMakeLargeCopiesAtOnceNeverFillASmallHeap(String lambda) throws Exception {
        UserProgram program = program("""
                @Knot static int value(double[] factors, int i) { return (int) factors[i]; }
                static double[] bumped(int i) {
                    double size = 1;
                    for (int step = 0; step < 10_000_000; step++) size = Math.sqrt(size + step);
                    double[] factors = new double[1_000_000];
                    factors[i] = Math.signum(size);
                    return factors;
                }
                public static void main(String[] args) { System.out.print(sum(Knotwork.map(upTo(50), i -> %s))); }
                """.formatted(lambda));

        List<String> java = Jvm.commandNamed("run");
        Jvm.override(java, "-Xmx256m");
        Jvm.override(java, "-XX:ActiveProcessorCount=32");
        Jvm.override(java, "-XX:+ExitOnOutOfMemoryError");
        try (Command run = Command.start(cluster.environment(), java, program.jar())) {
            assertThat(run.await().output()).isEqualTo("50");
        }
    }

    @Test
    void forksInMainThatEachPassALargeCopyFitASmallHeap() throws Exception {
        UserProgram program = program("""
                @Knot static int first(double[] factors) { work(200); return (int) factors[0]; }
                static double[] bumped(int i) { double[] factors = new double[500_000]; factors[0] = i; return factors; }
                public static void main(String[] args) {
                    List<Fork<Integer>> forks = new ArrayList<>();
                    for (int i : upTo(100)) forks.add(Knotwork.fork(() -> first(bumped(i))));
                    System.out.print(forks.stream().mapToInt(Fork::join).sum());
                }
                """);
        List<String> java = Jvm.commandNamed("run");
        Jvm.override(java, "-Xmx256m");
        Jvm.override(java, "-XX:+ExitOnOutOfMemoryError");

        Command.Result result =
                Command.start(cluster.environment(), java, program.jar()).await();
        assertThat(result.out()).as(result.err()).isEqualTo("4950");
    }
}
