package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.marks;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A door's body waits until three have begun, so a run ends only if they run side by side. */
class AtOnceTest {
    private static final String DOOR = """
        @Knot(acceptFirstAnswer = true, atOnce = 3) static int query(String dir, int id) throws IOException {
            Probe.append(dir, "log", "+");
            while (Files.readString(Path.of(dir, "log")).replace("-", "").length() < 3 || Probe.exists(dir, "shut")) work(10);
            work(20);
            Probe.append(dir, "log", "-");
            return id;
        }
        @Knot static int position(String dir, int id) {
            try { return query(dir, id); } catch (IOException e) { throw new UncheckedIOException(e); }
        }
        @Knot static int book(String dir, int first) throws IOException {
            int total = 0;
            for (int id = first; id < first + 12; id++) total += query(dir, id);
            return total;
        }
        """;
    private static final String BOOKS = DOOR + """
        public static void main(String[] args) throws IOException {
            System.out.print(book(args[0], 0) + book(args[0], 12) + sum(Knotwork.map(upTo(12), i -> position(args[0], 24 + i))));
        }
        """;

    private static TestCluster cluster;

    @TempDir
    Path dir;

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.start("--coordinators=1", "--workers=2", "--slots=4");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @Test
    void soManyRunAtOnceAndNoMoreAndNoKeyChanges() throws Exception {
        // Reflection makes all of the class count, its annotations included.
        String source = BOOKS.replace("return id;", "return id + Main.class.getDeclaredFields().length;");

        assertThat(cluster.run(program(source), dir)).isEqualTo("630");
        assertThat(mostAtOnce()).isEqualTo(3);

        long logged = marks(dir, "log");
        assertThat(cluster.run(program(source.replace(", atOnce = 3", "")), dir))
                .isEqualTo("630");
        assertThat(marks(dir, "log")).isEqualTo(logged);
    }

    @Test
    void aDoorThatJoinsAForkHoldsNoPermit() throws Exception {
        UserProgram program = program("""
            @Knot(acceptFirstAnswer = true, atOnce = 1) static int tree(String dir, int node) {
                Probe.append(dir, "log", "+");
                int own = Files.exists(Path.of(dir)) ? 1 : 0;
                Probe.append(dir, "log", "-");
                if (node > 7) return own;
                var left = Knotwork.fork(() -> tree(dir, 2 * node));
                if (node == 2) return own + tree(dir, 5) + left.join();
                var right = Knotwork.fork(() -> tree(dir, 2 * node + 1) + (Files.exists(Path.of(dir)) ? 0 : 1));
                if (node == 7) return own + 2;
                return own + right.join() + left.join();
            }
            public static void main(String[] args) {
                var all = Knotwork.fork(() -> tree(args[0], 1));
                System.out.print(tree(args[0], 3) + all.join());
            }
            """);

        assertThat(cluster.run(program, dir)).isEqualTo("22");
        assertThat(mostAtOnce()).isEqualTo(1);
    }

    @Test
    void aDoorThatWaitsForACallHoldsNoPermit() throws Exception {
        UserProgram program = program("""
            static final Object LOCK = new Object();
            @Knot(acceptFirstAnswer = true, atOnce = 1) static int tree(String dir, int node) {
                Probe.append(dir, "log", "+");
                int own = Files.exists(Path.of(dir)) ? 1 : 0;
                Probe.append(dir, "log", "-");
                if (node > 7) return own;
                if (node == 3) synchronized (LOCK) { return own + tree(dir, 6) + tree(dir, 7); }
                return own + (node % 2 == 0
                        ? tree(dir, 2 * node) + tree(dir, 2 * node + 1)
                        : sum(Knotwork.map(upTo(2), i -> tree(dir, 2 * node + i) + 0)));
            }
            public static void main(String[] args) { System.out.print(tree(args[0], 1)); }
            """);

        assertThat(cluster.run(program, dir)).isEqualTo("15");
        assertThat(mostAtOnce()).isEqualTo(1);
    }

    @Test
    void permitsComeBackFromACancelledRunAndFromLostWorkers() throws Exception {
        UserProgram program = program(BOOKS);
        Files.createFile(dir.resolve("shut"));
        try (Command cancelled = cluster.knotwork("run", program.jar(), dir)) {
            Snippets.awaitMarks(dir, "log", 3);
            cancelled.process().toHandle().destroy();
            cancelled.await();
        }
        Path other = Files.createDirectory(dir.resolve("other"));
        Files.createFile(other.resolve("shut"));
        Command night = cluster.knotwork("run", program.jar(), other);
        Snippets.awaitMarks(other, "log", 3);
        cluster.kill("worker-1", "worker-2");
        Files.delete(other.resolve("shut"));
        cluster.restart();

        assertThat(night.await().output()).isEqualTo("630");
    }

    @Test
    void bodiesThatWaitForAPermitAgainDoNotGoOnWhenTheirRunIsCancelled() throws Exception {
        UserProgram program = program("""
            @Knot static int ticker(String dir, int id) {
                mark(dir, "asked");
                Probe.await(dir, "go");
                return id;
            }
            @Knot(acceptFirstAnswer = true, atOnce = 1) static int fixing(String dir, int id) {
                int ticker = ticker(dir, id);
                Probe.append(dir, "log", "+");
                try { Probe.await(dir, "never"); } finally { Probe.append(dir, "log", "-"); }
                return ticker;
            }
            @Knot(acceptFirstAnswer = true, atOnce = 1) static int fixing(String dir) { return 7; }
            public static void main(String[] args) {
                System.out.print(args.length > 1 ? fixing(args[0]) : sum(Knotwork.map(upTo(3), id -> fixing(args[0], id))));
            }
            """);
        try (Command cancelled = cluster.knotwork("run", program.jar(), dir)) {
            Snippets.awaitMarks(dir, "asked", 3);
            Files.createFile(dir.resolve("go"));
            Snippets.awaitMarks(dir, "log", 1);
            cancelled.process().toHandle().destroy();
            cancelled.await();
        }
        assertThat(cluster.run(program, dir, "again")).isEqualTo("7");
        assertThat(mostAtOnce()).isEqualTo(1);
    }

    @Test
    void lookingAtAPastRunReadsNothingAgain() throws Exception {
        UserProgram program = program("""
            @Knot(acceptFirstAnswer = true, atOnce = 2) static int read(String dir) throws IOException {
                return Files.readString(Path.of(dir, "quote")).length();
            }
            public static void main(String[] args) { System.out.print(late(args[0])); }
            @Knot static int late(String dir) {
                try { return read(dir); } catch (IOException e) { throw new UncheckedIOException(e); }
            }
            """);
        String err = cluster.knotwork("run", program.jar(), dir).await().err();
        Files.writeString(dir.resolve("quote"), "1.25");

        String id = Pattern.compile("Run (\\w{16})")
                .matcher(err)
                .results()
                .findFirst()
                .orElseThrow()
                .group(1);
        assertThat(cluster.knotwork("inspect", "--run", id, "--child", 0)
                        .await()
                        .output())
                .contains("no longer saved");
    }

    @Test
    void itIsRefusedOnAnOrdinaryFunction() throws Exception {
        UserProgram program = program("""
            @Knot(atOnce = 4) static int one() { return 1; }
            public static void main(String[] args) { one(); }
            """);

        assertThat(cluster.knotwork("run", program.jar()).await().err()).contains("goes with acceptFirstAnswer = true");
    }

    private int mostAtOnce() throws IOException {
        int most = 0;
        int now = 0;
        for (char sign : Files.readString(dir.resolve("log")).toCharArray()) {
            now += sign == '+' ? 1 : -1;
            most = Math.max(most, now);
        }
        return most;
    }
}
