package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** What one call would leave in a program's pools, initializers or first answers, for other runs to find, is refused. */
class LeftByOtherRunsTest extends OnSharedCluster {
    private static final String SHOW = """
            static void show(java.util.concurrent.Callable<Object> call) throws Exception {
                try {
                    System.out.println(call.call());
                } catch (KnotworkException e) {
                    System.out.println(e.getMessage().lines().findFirst().orElseThrow());
                }
            }
            """;

    @Test
    void aFunctionShutsDownOnlyThePoolsThatItMade() throws Exception {
        UserProgram program = Snippets.program(SHOW + """
                static java.util.concurrent.ExecutorService make(int kind) {
                    java.util.concurrent.ThreadFactory daemons = Thread.ofPlatform().daemon().factory();
                    return switch (kind) {
                        case 0 -> java.util.concurrent.Executors.newVirtualThreadPerTaskExecutor();
                        case 1 -> java.util.concurrent.Executors.newFixedThreadPool(1, daemons);
                        case 2 -> java.util.concurrent.Executors.newSingleThreadScheduledExecutor(daemons);
                        default -> new java.util.concurrent.ForkJoinPool(1);
                    };
                }
                static class Pools { static final List<java.util.concurrent.ExecutorService> ALL = List.of(make(0), make(1), make(2), make(3)); }
                static class Timers { static final Timer ONE = new Timer(true); }
                @Knot static int closing(int kind) { Pools.ALL.get(kind).close(); return 0; }
                @Knot static int cancelling() { Timers.ONE.cancel(); return 0; }
                @Knot static int using(int kind) throws Exception {
                    try (var own = make(kind)) { return own.submit(() -> 1).get() + Pools.ALL.get(kind).submit(() -> 2).get(); }
                }
                public static void main(String[] args) throws Exception {
                    for (int kind : upTo(4)) show(() -> closing(kind));
                    show(() -> cancelling());
                    for (int kind : upTo(4)) show(() -> using(kind));
                    Pools.ALL.getFirst().shutdown();
                    show(() -> using(0));
                }
                """);

        var lines = cluster.run(program).lines().toList();

        assertThat(lines.subList(0, 5)).allMatch(line -> line.contains("shuts down a pool"));
        assertThat(lines.subList(5, 9)).containsOnly("3");
        assertThat(lines.get(9)).contains("Pools.ALL", "your process has changed");
    }

    @Test
    void noInitializerKeepsWhatItsCallerHasBound() throws Exception {
        UserProgram program = Snippets.program(SHOW + """
                static final ScopedValue<Integer> DIGITS = ScopedValue.newInstance(), DAYS = ScopedValue.newInstance();
                static final ScopedValue<Integer> OWN = ScopedValue.newInstance();
                static final int USUAL = OWN.orElse(2);
                static class Rounding { static final int KEPT = DIGITS.orElse(0); }
                static class Lag { static final int KEPT = DAYS.orElse(0); }
                static class Binding { static final int KEPT = ScopedValue.where(OWN, 5).call(OWN::get); }
                @Knot static int bound(int digits) { return ScopedValue.where(DIGITS, digits).call(() -> Rounding.KEPT); }
                @Knot static int unboundFirst(int days) { return Lag.KEPT + ScopedValue.where(DAYS, days).call(() -> Lag.KEPT); }
                @Knot static int sound() { return ScopedValue.where(OWN, 10).call(() -> USUAL + Binding.KEPT + OWN.get()); }
                public static void main(String[] args) throws Exception {
                    show(() -> sound());
                    show(() -> unboundFirst(2));
                    show(() -> bound(2));
                }
                """);

        assertThat(cluster.run(program).lines())
                .satisfiesExactly(
                        line -> assertThat(line).isEqualTo("17"),
                        line -> assertThat(line).contains("binds a scoped value", "initializer of Main$Lag"),
                        line -> assertThat(line).contains("Main$Rounding reads a scoped value"));
    }

    @Test
    void aFirstAnswerKeepsNothingThatOtherCallsHaveCached() throws Exception {
        UserProgram program = Snippets.program(SHOW + """
                static final Comparator<String> ORDER = String::compareTo;
                static class Shared { @Cache static final Map<String, Integer> FLOWS = Collections.synchronizedMap(new HashMap<>()); }
                static class Pricer {
                    @Cache final Map<String, Integer> held;
                    Pricer(Map<String, Integer> table) { held = table; }
                }
                @Knot(acceptFirstAnswer = true) static Pricer own(String dir) {
                    return new Pricer(Collections.synchronizedMap(new HashMap<>(Map.of("a", ORDER.compare("b", "a")))));
                }
                @Knot(acceptFirstAnswer = true) static Pricer sharing(String dir) {
                    Shared.FLOWS.put("a", 1);
                    return new Pricer(Shared.FLOWS);
                }
                static class Grid {
                    @Cache static final int[] SHARED = new int[1];
                    @Cache final int[] held = SHARED;
                }
                @Knot(acceptFirstAnswer = true) static Grid array(String dir) { return new Grid(); }
                public static void main(String[] args) throws Exception {
                    show(() -> own(args[0]).held);
                    show(() -> sharing(args[0]).held);
                    show(() -> array(args[0]).held);
                }
                """);

        assertThat(cluster.run(program, dir).lines())
                .satisfiesExactly(
                        line -> assertThat(line).isEqualTo("{a=1}"),
                        line -> assertThat(line).isEqualTo("{}"),
                        line -> assertThat(line).contains("Main.array", "has a filled @Cache field"));
    }
}
