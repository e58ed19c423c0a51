package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** What a library's object works out for itself cannot differ unseen between the caller's own and a function's copy. */
class LibraryStateTest extends OnSharedCluster {
    private static final String SHOW = """
            static void show(Supplier<Object> work) {
                try {
                    System.out.println(work.get());
                } catch (KnotworkException e) {
                    System.out.println(e.getMessage());
                }
            }
            """;

    private static UserProgram vendor() throws Exception {
        return UserProgram.ofClient("org.vendor.Kit", """
                package org.vendor;
                import java.io.Serializable;
                import java.util.*;

                public class Kit {
                    public static class Solver {
                        private int steps;
                        public int solve(int n) { steps = n / 10; return n * 2; }
                        public int getSteps() { return steps; }
                    }

                    public static class Key {
                        private int id = 1, hash;
                        public void setId(int id) { this.id = id; }
                        public boolean equals(Object other) { return other instanceof Key key && key.id == id; }
                        public int hashCode() { if (hash == 0) hash = 31 * id; return hash; }
                    }

                    public static class Journal implements Serializable {
                        public final List<String> lines = new ArrayList<>();
                        public int seals;
                        void seal() { lines.add("sealed"); seals++; }
                    }

                    public static class Plain extends Journal {
                        static class Text implements Serializable {}
                        private Object writeReplace() { seal(); return new Text(); }
                    }

                    public static class Resolved extends Journal {
                        static class Proxy implements Serializable { private Object readResolve() { return new Resolved(); } }
                        private Object writeReplace() { seal(); return new Proxy(); }
                    }
                }
                """);
    }

    @Test
    void passingAnObjectRunsNoHookOnIt() throws Exception {
        assertThat(cluster.run(program(vendor(), """
                @Knot static int size(org.vendor.Kit.Journal journal) { return journal.lines.size() + journal.seals; }

                public static void main(String[] args) {
                    for (var journal : List.of(new org.vendor.Kit.Plain(), new org.vendor.Kit.Resolved())) {
                        System.out.print(size(journal) + " " + journal.lines + journal.seals + " ");
                    }
                }
                """))).isEqualTo("0 []0 0 []0 ");
    }

    @Test
    void aChangedWorkingFieldAndAStaleHashCodeAreRefused() throws Exception {
        String members = SHOW + """
                @Knot static int solve(org.vendor.Kit.Solver solver) { return solver.solve(100); }
                @Knot static int hash(org.vendor.Kit.Key key) { return key.hashCode(); }

                public static void main(String[] args) {
                    show(() -> solve(new org.vendor.Kit.Solver()));
                    org.vendor.Kit.Key changed = new org.vendor.Kit.Key(), kept = new org.vendor.Kit.Key();
                    show(() -> { hash(changed); changed.setId(9); return changed.hashCode(); });
                    show(() -> hash(kept) + kept.hashCode());
                }
                """;

        assertThat(cluster.run(program(vendor(), members)).lines())
                .satisfiesExactly(
                        line -> assertThat(line).contains("changed its parameter 1", "org.vendor.Kit$Solver.steps"),
                        line -> assertThat(line).contains("org.vendor.Kit$Key.hash was empty"),
                        line -> assertThat(line).isEqualTo("62"));
        assertThat(cluster.run(program(vendor(), members).listing("org.vendor.Kit$Solver.steps")))
                .startsWith("200\n");
    }

    @Test
    void mainMayNotFillTheMemoOfAPassedConstantAfterAChange() throws Exception {
        assertThat(cluster.run(program(UserProgram.library("guava"), SHOW + """
                static int spread = 20;
                static final class Desk { final Supplier<Integer> opening = com.google.common.base.Suppliers.memoize(() -> spread); }
                static final Desk DESK = new Desk(), OTHER = new Desk();

                @Knot static boolean isConstant(Desk desk) { return desk == DESK || desk == OTHER; }
                @Knot static int offer(Desk desk) { return desk.opening.get(); }

                public static void main(String[] args) {
                    show(() -> offer(DESK));
                    spread = 75;
                    show(() -> DESK.opening.get());
                    show(() -> offer(OTHER));
                }
                """))
                        .lines())
                .satisfiesExactly(
                        line -> assertThat(line).isEqualTo("20"),
                        line -> assertThat(line).contains("memoized value in Main.DESK"),
                        line -> assertThat(line).contains("Main.spread"));
    }

    @Test
    void mainMayNotFillAMemoFromWhatItHasChangedSinceACall() throws Exception {
        UserProgram program = program(UserProgram.library("guava"), SHOW + """
                static int spread = 20;
                static final Supplier<Integer> LATE = com.google.common.base.Suppliers.memoize(() -> spread);
                static final Supplier<Integer> EARLY = com.google.common.base.Suppliers.memoize(() -> spread + 1);
                static final Supplier<Integer> OWN = com.google.common.base.Suppliers.memoize(() -> spread + 2);
                static final com.google.common.cache.LoadingCache<Integer, Integer> LOADED = com.google.common.cache.CacheBuilder
                        .newBuilder().build(com.google.common.cache.CacheLoader.from(key -> key + spread));

                record Size(List<Integer> trades) implements com.google.common.base.Supplier<Integer> {
                    public Integer get() { return trades.size(); }
                }

                @Knot static int offer() { return LATE.get() + EARLY.get() + LOADED.getUnchecked(1); }
                @Knot static int read(Supplier<Integer> memo) { return memo.get(); }

                public static void main(String[] args) {
                    show(() -> read(com.google.common.base.Suppliers.memoize(new Size(new ArrayList<>()))));
                    show(() -> offer() + EARLY.get());
                    spread = 75;
                    show(() -> EARLY.get() + OWN.get());
                    show(() -> LATE.get());
                    show(() -> LOADED.getUnchecked(1));
                }
                """);
        String libraries =
                "library.jar " + UserProgram.library("failureaccess").jar().toUri();

        assertThat(cluster.run(program.withClassPath(libraries)).lines())
                .satisfiesExactly(
                        line -> assertThat(line).contains("has not computed its value yet"),
                        line -> assertThat(line).isEqualTo("83"),
                        line -> assertThat(line).isEqualTo("98"),
                        line -> assertThat(line).contains("memoized value in Main.LATE", "changed Main.spread"),
                        line -> assertThat(line).contains("memoized value in Main.LOADED", "changed Main.spread"));
    }
}
