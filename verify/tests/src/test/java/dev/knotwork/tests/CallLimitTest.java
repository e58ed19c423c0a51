package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** The calls that are meant to pass a limit never end by themselves, and no other comes near one. */
class CallLimitTest extends OnSharedCluster {
    @Test
    void anEndlessCallFailsByNameAndLeavesItsLockFree() throws Exception {
        UserProgram program = program("""
                static final Object LOCK = new Object();
                record Trade(String id, double rate) {}
                @Knot static long solve(Trade trade) {
                    synchronized (LOCK) {
                        long steps = 0;
                        for (double error = trade.rate(); error != 0; error = Math.abs(error)) steps++;
                        return steps;
                    }
                }
                @Knot static long book(String id, double rate) {
                    try { return solve(new Trade(id, rate)); } catch (RuntimeException e) { return -1; }
                }
                public static void main(String[] args) { System.out.println(book(args[0], Double.parseDouble(args[1]))); }
                """);
        Command.Result endless = cluster.knotwork("run", "--call-limit=4s", program.jar(), "T-7", 0.5)
                .await();
        assertThat(endless.status()).isNotZero();
        assertThat(endless.err()).contains("solve", "Trade[id=\"T-7\", rate=0.5]", "call limit of 4s");

        assertThat(cluster.knotwork("run", "--call-limit=4s", program.jar(), "T-8", 0)
                        .await()
                        .output())
                .isEqualToIgnoringNewLines("0");
        cluster.awaitStatus(status -> status.workers().stream().allMatch(worker -> worker.longestCall() == null));
    }

    @Test
    void anotherRunThatSharesTheCallGoesOnAndStatusShowsItsArguments() throws Exception {
        UserProgram program = program("""
                @Knot(acceptFirstAnswer = true) static int gated(String dir, int item) {
                    mark(dir, "begun");
                    while (!Probe.exists(dir, "open")) work(50);
                    return item;
                }
                public static void main(String[] args) {
                    String dir = System.getProperty("dir");
                    var builder = dev.knotwork.Cluster.at(System.getenv("KNOTWORK_CLUSTER"));
                    if (Boolean.getBoolean("limited")) builder.callLimit(java.time.Duration.ofSeconds(4));
                    try (var cluster = builder.connect()) {
                        System.out.println((int) cluster.call(() -> gated(dir, 4711)));
                    }
                }
                """);
        try (Command limited = Snippets.client(cluster, program, "-Ddir=" + dir, "-Dlimited=true")) {
            Snippets.awaitMarks(dir, "begun", 1);
            try (Command patient = Snippets.client(cluster, program, "-Ddir=" + dir)) {
                assertThat(limited.await().err()).contains("gated", "4711", "call limit of 4s");
                Snippets.awaitMarks(dir, "begun", 2);
                cluster.awaitStatus(status -> status.workers().stream()
                        .anyMatch(worker -> worker.longestCall() != null
                                && worker.longestCall().arguments().contains("4711")));

                Files.createFile(dir.resolve("open"));
                assertThat(patient.await().output()).isEqualToIgnoringNewLines("4711");
            }
        }
    }

    @Test
    void aCallThatAnotherRunsCancelMakesStartOverHasItsWholeLimitAgain() throws Exception {
        UserProgram program = program("""
                @dev.knotwork.Cache static final Map<String, Integer> LENGTHS = new java.util.concurrent.ConcurrentHashMap<>();
                @Knot static int price(String dir, String name) {
                    int length = LENGTHS.computeIfAbsent(name, String::length);
                    mark(dir, name);
                    work(name.equals("other") ? 100_000 : 7000);
                    return length;
                }
                public static void main(String[] args) { System.out.print(price(args[0], args[1])); }
                """);
        Command other = cluster.knotwork("run", "--call-limit=9s", program.jar(), dir, "other");
        Snippets.awaitMarks(dir, "other", 1);
        Command sound = cluster.knotwork("run", "--call-limit=9s", program.jar(), dir, "sound");
        Snippets.awaitMarks(dir, "sound", 1);
        Thread.sleep(2000);
        other.process().toHandle().destroy();

        assertThat(sound.await().output()).isEqualTo("5");
    }

    @Test
    void aLimitChangesNoKey() throws Exception {
        UserProgram program = program("""
                @Knot static int once(String dir) {
                    mark(dir, "begun");
                    return java.util.Locale.getDefault().toString().length();
                }
                public static void main(String[] args) { once(args[0]); }
                """);
        cluster.run(program, dir);
        cluster.knotwork("run", "--call-limit=1h", program.jar(), dir).await().output();
        assertThat(Snippets.marks(dir, "begun")).isOne();
    }

    @Test
    void aSharedCallKeepsItsLimitAfterTheRunThatBeganItIsCancelled() throws Exception {
        UserProgram program = program("""
                @Knot static int shared(String dir) {
                    mark(dir, "begun");
                    work(60_000);
                    return 1;
                }
                @Knot static int outer(String dir, String name) {
                    mark(dir, name);
                    return name.startsWith("warm") ? 0 : shared(dir);
                }
                public static void main(String[] args) throws Exception {
                    outer(args[0], "warm" + args[1]);
                    System.in.read();
                    System.out.print(outer(args[0], args[1]));
                }
                """);
        try (Command first = cluster.knotwork("run", "--call-limit=6s", program.jar(), dir, "one");
                Command second = cluster.knotwork("run", "--call-limit=6s", program.jar(), dir, "two")) {
            Snippets.awaitMarks(dir, "warmone", 1);
            Snippets.awaitMarks(dir, "warmtwo", 1);
            Snippets.release(first);
            Snippets.awaitMarks(dir, "begun", 1);
            Snippets.release(second);
            Snippets.awaitMarks(dir, "two", 1);
            first.process().toHandle().destroy();

            assertThat(second.await().err()).contains("shared", "call limit of 6s");
        }
    }

    @Test
    void theCheckOfAnEnumsOrderDoesNotCount() throws Exception {
        UserProgram program = program("""
                enum Side { BUY, SELL }
                @Knot static int total() {
                    int sum = 0;
                    for (int each : new HashMap<>(Map.of(Side.BUY, 1, Side.SELL, 2)).values()) sum += each;
                    work(8000);
                    return sum;
                }
                public static void main(String[] args) { System.out.print(total()); }
                """);
        assertThat(cluster.knotwork("run", "--call-limit=15s", program.jar())
                        .await()
                        .output())
                .isEqualTo("3");
    }

    @Test
    void itemsThatRunAgainInOrderCountOnce() throws Exception {
        UserProgram program = program("""
                @Knot static int total() {
                    int[] sum = {0};
                    Knotwork.map(upTo(3), i -> {
                        work(3000);
                        return sum[0] += i;
                    });
                    return sum[0];
                }
                public static void main(String[] args) { System.out.print(total()); }
                """);
        assertThat(cluster.knotwork("run", "--call-limit=14s", program.jar())
                        .await()
                        .output())
                .isEqualTo("3");
    }

    @Test
    void workOnOtherThreadsCounts() throws Exception {
        UserProgram program = program("""
                @Knot static int solve(String how) {
                    Executor threads = switch (how) {
                        case "common" -> ForkJoinPool.commonPool();
                        case "pool" -> Executors.newSingleThreadExecutor();
                        default -> Thread::startVirtualThread;
                    };
                    return CompletableFuture.supplyAsync(() -> { work(60_000); return 1; }, threads).join();
                }
                public static void main(String[] args) { solve(args[0]); }
                """);

        for (String how : new String[] {"common", "pool", "virtual"}) {
            assertThat(cluster.knotwork("run", "--call-limit=4s", program.jar(), how)
                            .await()
                            .err())
                    .contains("solve", how, "call limit of 4s");
        }
    }
}
