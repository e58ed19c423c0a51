package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A full heap is contained only if the function lets the error pass, whichever thread is the first to meet it. */
class ContainedHeapTest {
    private static final String PATHS = """
        static final Object LOCK = new Object();
        static int huge() { return new double[Integer.MAX_VALUE - 8].length; }
        static int fill(List<long[]> kept) { while (true) kept.add(new long[500]); }
        @Knot static int inner() { return huge(); }
        @Knot static int paths(String how) {
            List<long[]> kept = new LinkedList<>();
            switch (how) {
                case "at once": try { return huge(); } catch (OutOfMemoryError e) { return 0; }
                case "bit by bit": try { return fill(kept); } catch (Throwable e) { return kept.size(); }
                case "in a map": try { return sum(Knotwork.map(upTo(2), i -> huge())); } catch (Error e) { return 0; }
                case "in a callee": try { return inner(); } catch (Error e) { return 0; }
                case "under a lock": synchronized (LOCK) { try { return inner(); } catch (Error e) { return 0; } }
                case "on a thread": return java.util.concurrent.CompletableFuture.supplyAsync(() -> huge()).exceptionally(e -> 0).join();
                case "for another": try { return huge(); } catch (OutOfMemoryError e) { throw new IllegalStateException("too many"); }
                case "rethrown": try { return huge(); } catch (OutOfMemoryError e) { throw e; }
                case "finally": try { return fill(kept); } finally { kept.removeLast(); }
                case "map": return sum(Knotwork.map(upTo(2), i -> huge()));
                case "lock": synchronized (LOCK) { return inner(); }
                default: return IntStream.range(0, 4).parallel().map(i -> huge()).sum();
            }
        }
        public static void main(String[] args) {
            String how = args[0];
            System.out.print(Knotwork.contain(() -> paths(how)).reason());
        }
        """;

    private static TestCluster cluster;
    private static UserProgram program;

    @BeforeAll
    static void start() throws IOException {
        program = program(PATHS);
        cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=2", "--worker-heap=192m");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"at once", "bit by bit", "in a map", "in a callee", "under a lock", "on a thread", "for another"
            })
    void oneThatIsCaughtIsRefused(String how) throws Exception {
        Command.Result refused = cluster.knotwork("run", program.jar(), how).await();

        assertThat(refused.out()).isEmpty();
        assertThat(refused.err())
                .contains("Main.paths(String) caught java.lang.OutOfMemoryError", "Let the error pass");
    }

    @ParameterizedTest
    @ValueSource(strings = {"rethrown", "finally", "map", "lock", "stream"})
    void oneThatPassesIsContained(String how) throws Exception {
        assertThat(cluster.run(program, how)).isEqualTo("java.lang.OutOfMemoryError");
    }

    @Test
    void itIsTriedAgainOnceTheWorkersHaveLargerHeaps() throws Exception {
        UserProgram night = program("""
            @Knot static int paths() { return new long[2000][16_384].length; }
            @Knot static boolean book() { return Knotwork.contain(() -> paths()).failed(); }
            public static void main(String[] args) { System.out.print(book()); }
            """);
        assertThat(cluster.run(night)).isEqualTo("true");

        try {
            resize("512m");
            assertThat(cluster.run(night)).isEqualTo("false");
        } finally {
            resize("192m");
        }
    }

    private static void resize(String heap) throws IOException {
        cluster.killAll();
        cluster.restart("--worker-heap=" + heap);
    }

    /** After its first call has filled the heap, this function's calls go to the child that runs them one at a time. */
    private static final String SUSPECT = """
        static void awaitMark(String dir, String name) { while (!Probe.exists(dir, name)) work(20); }
        @Knot static int gate(String dir) { mark(dir, "held"); awaitMark(dir, "open"); return 0; }
        @Knot static int pv(String dir, String how) {
            if (how.equals("gated")) { save(dir, "pid", "" + Probe.pid()); mark(dir, "begun"); awaitMark(dir, "open"); }
            long[][] paths = new long[how.equals("hog") ? 100_000 : how.equals("gated") ? 0 : 800][16_384];
            return (how.equals("holder") ? gate(dir) : 0) + Arrays.stream(paths).mapToInt(path -> 1).sum();
        }
        @Knot static String desk(String dir) { awaitMark(dir, "held"); return "" + Knotwork.contain(() -> pv(dir, "sound")); }
        """;

    @Test
    void aCallIsNotBlamedForWhatAWaitingNeighbourHolds(@TempDir Path dir) throws Exception {
        UserProgram night = program(SUSPECT + """
            @Knot static String book(String dir, int part) {
                if (part == 0) return "" + Knotwork.contain(() -> pv(dir, "holder"));
                String sound = deeper(dir);
                mark(dir, "open");
                return sound;
            }
            @Knot static String deeper(String dir) { return desk(dir); }
            public static void main(String[] args) {
                String dir = args[0];
                if (Knotwork.contain(() -> pv(dir, "hog")).failed()) System.out.print(Knotwork.map(upTo(2), part -> book(dir, part)));
            }
            """);

        assertThat(cluster.run(night, dir)).isEqualTo("[Value[value=800], Value[value=800]]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"map", "fork"})
    void norForWhatItsOwnLambdasHoldSideBySide(String way, @TempDir Path dir) throws Exception {
        UserProgram night = program("""
            @Knot static int quote(String dir, int leg) { work(300); return 0; }
            static int leg(String dir, int leg) {
                long[][] paths = new long[500][16_384];
                return quote(dir, leg) + Arrays.stream(paths).mapToInt(path -> 1).sum();
            }
            @Knot static int pv(String dir, String way) {
                if (way.equals("hog")) return new long[100_000][16_384].length;
                return way.equals("map")
                        ? sum(Knotwork.map(upTo(6), leg -> leg(dir, leg)))
                        : upTo(6).stream().map(leg -> Knotwork.fork(() -> leg(dir, leg))).toList().stream().mapToInt(Fork::join).sum();
            }
            public static void main(String[] args) {
                String dir = args[0], way = args[1];
                if (Knotwork.contain(() -> pv(dir, "hog")).failed()) System.out.print(Knotwork.contain(() -> pv(dir, way)));
            }
            """);

        assertThat(cluster.run(night, dir, way)).isEqualTo("Value[value=3000]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"HUP", "ABRT"})
    void aSignalFromOutsideIsNoCrash(String signal, @TempDir Path dir) throws Exception {
        UserProgram night = program(SUSPECT + """
            public static void main(String[] args) {
                String dir = args[0];
                if (Knotwork.contain(() -> pv(dir, "hog")).failed()) System.out.print(Knotwork.contain(() -> pv(dir, "gated")));
            }
            """);
        Command run = cluster.knotwork("run", night.jar(), dir);
        Snippets.awaitMarks(dir, "begun", 1);

        Command.start(Map.of(), "kill", "-" + signal, Files.readString(dir.resolve("pid")))
                .await()
                .output();
        await().atMost(Command.LIMIT)
                .until(() -> Snippets.marks(dir, "begun") > 1 || !run.process().isAlive());
        Files.createFile(dir.resolve("open"));

        assertThat(run.await().output()).isEqualTo("Value[value=0]");
    }
}
