package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Copying a value runs the program's own code, which in a program of one thread need not be safe for more. */
class ClientDecodingTest extends OnSharedCluster {
    private static final String MODEL = """
            static final java.text.SimpleDateFormat FORMAT = new java.text.SimpleDateFormat("yyyyMMdd");

            record Day(int number) {
                @Override public int hashCode() { return FORMAT.format(new Date(number * 86_400_000L)).hashCode(); }
            }

            static Set<Day> make(int k) {
                Set<Day> days = new HashSet<>();
                for (int i = 0; i < 300; i++) days.add(new Day(k * 300 + i));
                return days;
            }

            @Knot static Set<Day> days(int k) { return make(k); }
            @Knot static Set<Day> copy(Set<Day> days) { return new HashSet<>(days); }

            static long wrong(java.util.function.IntFunction<Set<Day>> results) {
                return upTo(200).stream().filter(k -> !results.apply(k).containsAll(make(k))).count();
            }
            """;

    @Test
    void submittedResultsAreNotDecodedBesideEachOther() throws Exception {
        assertThat(client(MODEL, """
                var all = upTo(200).stream().map(k -> cluster.submit(() -> days(k))).toList();
                all.forEach(each -> each.join());
                System.out.print(wrong(k -> all.get(k).join()));
                var more = upTo(200).stream().map(k -> cluster.submit(() -> days(k))).toList();
                java.util.concurrent.CompletableFuture.allOf(more.toArray(java.util.concurrent.CompletableFuture[]::new)).join();
                System.out.print(" " + wrong(k -> more.get(k).resultNow()));
                var last = upTo(200).stream().map(k -> cluster.submit(() -> days(k))).toList();
                cluster.close();
                System.out.print(" " + wrong(k -> last.get(k).resultNow()));
                """)).isEqualTo("0 0 0");
    }

    @Test
    void aResultThatNeedsItsCallersLockHoldsUpNoOther() throws Exception {
        assertThat(client("""
                record Locked() {
                    @Override public int hashCode() { synchronized (Locked.class) { return 0; } }
                }

                @Knot static int slow() { work(2000); return 7; }
                """, """
                cluster.call(() -> new Locked());
                synchronized (Locked.class) {
                    var locked = cluster.submit(() -> new HashSet<>(List.of(new Locked())));
                    locked.thenRun(() -> {});
                    System.out.print(cluster.submit(() -> slow()).join());
                }
                cluster.close();
                """)).isEqualTo("7");
    }

    @Test
    void theMapsAndForksOfMainCopyValuesSafely() throws Exception {
        UserProgram program = program(MODEL + """
                public static void main(String[] args) {
                    var sets = upTo(200).stream().map(Main::make).toList();
                    var all = Knotwork.map(sets, days -> List.of(copy(copy(days))));
                    System.out.print(wrong(k -> all.get(k).getFirst()));
                    var forks = upTo(200).stream().map(k -> Knotwork.fork(() -> List.of(days(k)))).toList();
                    System.out.print(" " + wrong(k -> forks.get(k).join().getFirst()));
                }
                """);

        assertThat(cluster.knotwork("run", program.jar()).await().output()).isEqualTo("0 0");
    }

    @Test
    void aResultThatUsesAnUnlockedFormatIsDecodedOnItsCallersThread() throws Exception {
        assertThat(client("""
                static final java.text.DecimalFormat FORMAT = new java.text.DecimalFormat();

                static int told(String text) { System.out.print(Thread.currentThread().isVirtual() ? "beside " : "own "); return 0; }
                record Unlocked() { @Override public int hashCode() { return told(FORMAT.format(1)); } }
                record Locked() { @Override public int hashCode() { synchronized (FORMAT) { return told(FORMAT.format(1)); } } }
                """, """
                cluster.submit(() -> new HashSet<>(List.of(new Unlocked()))).join();
                cluster.submit(() -> new HashSet<>(List.of(new Locked()))).join();
                cluster.close();
                """)).matches("(own )+(beside )+");
    }

    @Test
    void aFormatCountsBehindAStaticLambdaButNotBesideAnUnrelatedConstant() throws Exception {
        assertThat(client("""
                static final java.text.DecimalFormat FORMAT = new java.text.DecimalFormat();
                static final java.util.function.IntSupplier HASH = () -> told(FORMAT.format(1));

                interface Rule { Rule USUAL = new Rule() {}; }
                static int told(String text) { System.out.print(Thread.currentThread().isVirtual() ? "beside " : "own "); return 0; }
                record Indirect() { @Override public int hashCode() { return HASH.getAsInt(); } }
                record Money() {
                    static final java.text.DecimalFormat SHOWN = new java.text.DecimalFormat();
                    static final Rule RULE = Rule.USUAL;
                    @Override public int hashCode() { return told(""); }
                    @Override public String toString() { return SHOWN.format(1); }
                }
                """, """
                cluster.submit(() -> new HashSet<>(List.of(new Indirect()))).join();
                System.out.print("then ");
                cluster.submit(() -> new HashSet<>(List.of(new Money()))).join();
                cluster.close();
                """)).matches("(own )+then (beside )+");
    }

    private static String client(String members, String lines) throws Exception {
        String main = "public static void main(String[] args) { Cluster cluster = Cluster.connect(); %s }";
        return Snippets.client(cluster, program(members + main.formatted(lines)))
                .await()
                .output();
    }
}
