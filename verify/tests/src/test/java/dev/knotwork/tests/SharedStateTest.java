package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.SoftAssertions.assertSoftly;

import dev.knotwork.protocol.Status;
import java.io.File;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lambdas that change what they share, and static state that a caller has changed, against plain Java. */
class SharedStateTest {
    private static TestCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.start("--coordinators=1", "--workers=2", "--slots=4", "--worker-heap=512m");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    /** A case may begin with the only place where it is allowed. Each has a function of its own, so none is cached. */
    @ParameterizedTest
    @ValueSource(strings = {"main", "function"})
    void branchesGiveWhatPlainJavaGives(String place) throws Exception {
        List<String> cases = Cases.named("lambdas").stream()
                .map(line -> line.replaceFirst("^" + place + ": ", ""))
                .filter(line -> !line.matches("(main|function): .*"))
                .toList();
        StringBuilder classes = new StringBuilder();
        StringBuilder calls = new StringBuilder();
        for (int i = 0; i < cases.size(); i++) {
            classes.append("""
                    class Case%d {
                        static final List<Integer> ITEMS = List.of(0, 1, 2, 3, 4, 5, 6, 7);
                        static final ThreadLocal<int[]> LOCAL = ThreadLocal.withInitial(() -> new int[1]);
                        static final Map<Integer, Integer> MEMO = new ConcurrentHashMap<>();
                        static final IntPredicate NOTE = new HashSet<Integer>()::add, KNOWN = ITEMS::contains;
                        static int last;
                        static void say(int n) { System.out.print(n); }
                        // Later items tend to finish first.
                        @Knot static int f(int n) { java.util.concurrent.locks.LockSupport.parkNanos(n < 2 ? 9_000_000 : 0); return 3 * n; }
                        @Knot static int picky(int n) { if (n == 3) throw new IllegalArgumentException("three"); return n; }
                        %s static String run() {
                            int[] cells = new int[9]; List<Integer> list = new ArrayList<>(); var count = new AtomicInteger();
                            Object seen = null;
                            %s
                            return seen + Arrays.toString(cells) + list + count;
                        }
                    }
                    """.formatted(i, place.equals("function") ? "@Knot" : "", cases.get(i)));
            calls.append("attempt(%d, Case%d::run);\n".formatted(i, i));
        }
        UserProgram program = programOf(classes, calls);
        Map<Integer, String> plain = Cases.split(program.plainOutput());
        Map<Integer, String> clustered = Cases.split(cluster.run(program));
        assertThat(plain.values()).hasSameSizeAs(cases).noneMatch(result -> result.contains("Exception"));
        // What a function prints goes to its run's log.
        assertSoftly(softly -> plain.forEach((number, expected) -> softly.assertThat(clustered.get(number))
                .as(cases.get(number))
                .isEqualTo(place.equals("main") ? expected : expected.substring(expected.indexOf("=>")))));
    }

    @ParameterizedTest
    @ValueSource(strings = {"run", "client"})
    void aCallIsRefusedIfItsCallerHasChangedWhatItReads(String way) throws Exception {
        List<String[]> cases =
                Cases.named("statics").stream().map(line -> line.split(" \\| ")).toList();
        StringBuilder classes = new StringBuilder();
        StringBuilder calls = new StringBuilder();
        for (int i = 0; i < cases.size(); i++) {
            String[] parts = cases.get(i);
            classes.append("""
                    class Case { %s
                        @Knot static Object f() { %s }
                        static Object run() throws Exception { %s return Main.client == null ? f() : Main.client.call(() -> f()); }
                    }
                    """.formatted(parts[1], parts[3], parts[2]).replaceAll("\\bCase\\b", "Case" + i));
            calls.append("attempt(%d, Case%d::run);\n".formatted(i, i));
        }
        UserProgram program = programOf(classes, calls);
        Map<Integer, String> plain = Cases.split(program.plainOutput());
        Map<Integer, String> clustered = Cases.split(way.equals("run") ? cluster.run(program) : asClient(program));
        assertSoftly(softly -> plain.forEach((number, answer) -> {
            String[] parts = cases.get(number);
            var actual = softly.assertThat(clustered.get(number)).as(String.join(" | ", parts));
            if (parts[0].equals("same")) {
                actual.isEqualTo(answer);
            } else {
                actual.containsPattern("KnotworkException: .* reads the field (\\w+\\." + parts[0] + "|E\\.A),");
            }
        }));
    }

    @Test
    void mainRunsInOrderWhatItCouldNotPutRight() throws Exception {
        UserProgram program = programOf("""
                class Hard {
                    @Knot static int picky(int n) { if (n == 1) throw new IllegalArgumentException(); return n; }
                    static Object overrun() {
                        List<Integer> seen = new ArrayList<>();
                        try { return Knotwork.map(List.of(0, 1, 2), i -> { seen.add(i); return picky(i); }); }
                        catch (IllegalArgumentException e) { return seen; }
                    }
                    static Object hidden() {
                        Object label = new Object() { int n; public String toString() { return "row" + n++; } };
                        return Knotwork.fork(() -> picky(0) + " " + label).join();
                    }
                }""", "attempt(0, Hard::overrun); attempt(1, Hard::hidden);");
        assertThat(cluster.run(program)).isEqualTo(program.plainOutput());
    }

    /** Each call returns when it began and ended, which shows whether any two ran at the same time. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "Knotwork.map(ITEMS, i -> spans.add(span(i, salt)));",
                "spans.addAll(Knotwork.map(ITEMS, i -> span(random.nextInt(), salt)));",
                "spans.addAll(Knotwork.map(ITEMS, i -> span(i + spans.size(), salt).clone()));",
                "spans.addAll(ITEMS.stream().map(i -> Knotwork.fork(() -> span(i + spans.size(), salt).clone()))"
                        + ".toList().stream().map(Fork::join).toList());"
            })
    void callsStayParallelAlthoughLambdasShareThings(String statement) throws Exception {
        try (Command inMain = Command.start(Map.of(), "sleep", "1h");
                Command inFunction = Command.start(Map.of(), "sleep", "1h")) {
            UserProgram program = programOf(
                    """
                class Wide {
                    static final List<Integer> ITEMS = List.of(0, 1, 2, 3);
                    @Knot static long[] span(int n, String salt) {
                        long began = Probe.currentTimeMillis();
                        while (Probe.isAlive(Long.parseLong(salt))) java.util.concurrent.locks.LockSupport.parkNanos(10_000_000);
                        java.util.concurrent.locks.LockSupport.parkNanos(700_000_000);
                        return new long[] {began, Probe.currentTimeMillis()};
                    }
                    @Knot static boolean inFunction() { return overlap("%d"); }
                    static boolean overlap(String salt) {
                        List<long[]> spans = new ArrayList<>(); var random = new Random(1);
                        %s
                        return spans.stream().anyMatch(a -> spans.stream().anyMatch(b -> a != b && a[0] < b[1] && b[0] < a[1]));
                    }
                }""".formatted(inFunction.process().pid(), statement),
                    "attempt(0, () -> Wide.overlap(\"%d\")); attempt(1, Wide::inFunction);"
                            .formatted(inMain.process().pid()));
            long before = executions(cluster.status());
            Command run = cluster.knotwork("run", program.jar());
            cluster.awaitStatus(
                    status -> executions(status) >= before + 2 || !run.process().isAlive());
            inMain.process().destroy();
            // Main's four calls, the function, and two of its own.
            cluster.awaitStatus(
                    status -> executions(status) >= before + 7 || !run.process().isAlive());
            inFunction.process().destroy();
            assertThat(Cases.split(run.await().output()).values()).containsExactly("=>[true]", "=>[true]");
        }
    }

    private static long executions(Status status) {
        return status.workers().stream().mapToLong(Status.Worker::executions).sum();
    }

    private static String asClient(UserProgram program) throws Exception {
        String path = program.jar() + File.pathSeparator + System.getProperty("java.class.path");
        return Command.java(cluster.environment(), "-cp", path, "Main", "client")
                .await()
                .output();
    }

    /** With an argument, its calls go through a {@code Cluster}. */
    private static UserProgram programOf(CharSequence classes, CharSequence calls) throws IOException {
        return UserProgram.ofClient("Main", Cases.IMPORTS + classes + """

                public class Main {
                    static Cluster client;
                    static void attempt(int number, Callable<Object> code) {
                        System.out.println("@@" + number);
                        try { System.out.println("=>" + Arrays.deepToString(new Object[] {code.call()})); }
                        catch (Exception e) { System.out.println("=>" + e); }
                    }
                    public static void main(String[] args) throws Exception {
                        client = args.length == 0 ? null : Cluster.connect();
                        %s
                        if (client != null) client.close();
                    }
                }
                """.formatted(calls));
    }
}
