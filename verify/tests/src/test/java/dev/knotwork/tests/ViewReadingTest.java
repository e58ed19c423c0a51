package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A {@code map} with a consumer reads a view ahead, and again, only if that has no effect. */
class ViewReadingTest extends OnSharedCluster {
    private static final String NOTICE = "one call at a time";

    private static final String VIEW = """
            static <T> List<T> view(java.util.function.IntFunction<T> maker) {
                return new AbstractList<>() {
                    public T get(int index) { return maker.apply(index); }
                    public int size() { return 3; }
                };
            }
            """;

    private static Command.Result run(String members) throws Exception {
        return Snippets.clientAlone(cluster, Snippets.program(UserProgram.library("guava"), VIEW + members))
                .await();
    }

    @Test
    void aViewWithAnEffectIsAskedOnceForEachItemInTurn() throws Exception {
        Command.Result result = run("""
                static int reads;
                static final List<Integer> LOG = new ArrayList<>();

                public static void main(String[] args) {
                    int[] cell = {0};
                    List<Integer> own = new AbstractList<>() {
                        public Integer get(int index) { cell[0]++; return index; }
                        public int size() { return 3; }
                    };
                    Collection<Integer> iterated = new AbstractCollection<>() {
                        public int size() { return 3; }
                        public Iterator<Integer> iterator() {
                            return new Iterator<>() {
                                int next;
                                public boolean hasNext() { return next < 3; }
                                public Integer next() { LOG.add(next); return next++; }
                            };
                        }
                    };
                    List<Collection<Integer>> views = List.of(own, iterated, Collections.unmodifiableList(own), own.subList(0, 3),
                            own.reversed(), view(i -> reads++), com.google.common.collect.Lists.reverse(own),
                            com.google.common.collect.Lists.transform(upTo(3), i -> { reads++; return i; }));
                    try (Cluster cluster = Cluster.connect()) {
                        for (Collection<Integer> view : views) {
                            reads = cell[0] = 0;
                            LOG.clear();
                            cluster.map(view, i -> i, (_, _) -> System.out.print(reads + cell[0] + LOG.size()));
                            System.out.println();
                        }
                    }
                }
                """);

        assertThat(result.output().lines()).hasSize(8).containsOnly("123");
        assertThat(result.err()).contains(NOTICE);
    }

    @Test
    void soIsOneThatMovesABuffer() throws Exception {
        assertThat(run("""
                public static void main(String[] args) {
                    var buffer = java.nio.ByteBuffer.allocate(400);
                    try (Cluster cluster = Cluster.connect()) { cluster.map(view(_ -> buffer.getInt()), i -> i, (_, _) -> {}); }
                    System.out.print(buffer.position());
                }
                """).output()).isEqualTo("12");
    }

    @Test
    void oneThatOnlyMakesItsItemsIsMappedInParallel() throws Exception {
        Command.Result result = run("""
                static class Scenario {
                    String name;
                    double[][] paths;
                    List<java.time.LocalDate> dates;
                    void setName(String name) { this.name = name; }
                }

                static Scenario scenario(int seed) {
                    Random random = new Random(seed);
                    double[][] paths = new double[2][2];
                    paths[1][1] = Math.exp(random.nextGaussian());
                    List<java.time.LocalDate> dates = new ArrayList<>();
                    for (int days : List.of(1, 2)) dates.add(java.time.LocalDate.EPOCH.plusDays(days));
                    Scenario made = new Scenario();
                    made.setName(new StringBuilder().append("s").append(seed) + "%d".formatted(seed));
                    made.paths = paths;
                    made.dates = dates;
                    return made;
                }

                public static void main(String[] args) {
                    List<Scenario> made = view(Main::scenario);
                    Collection<Integer> iterated = new AbstractCollection<>() {
                        public int size() { return 3; }
                        public Iterator<Integer> iterator() {
                            return new Iterator<>() {
                                int next;
                                public boolean hasNext() { return next < 3; }
                                public Integer next() { return next++; }
                            };
                        }
                    };
                    try (Cluster cluster = Cluster.connect()) {
                        for (Collection<?> view : List.of(made, iterated, Collections.unmodifiableList(view(i -> i)),
                                com.google.common.collect.Lists.partition(upTo(6), 2),
                                com.google.common.collect.Lists.transform(upTo(3), Main::scenario))) {
                            cluster.map(view, _ -> 1, (_, one) -> System.out.print(one));
                        }
                    }
                }
                """);

        assertThat(result.output()).isEqualTo("1".repeat(15));
        assertThat(result.err()).doesNotContain(NOTICE);
    }
}
