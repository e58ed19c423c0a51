package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** A parallel stream cuts a copy where it would cut the original. */
class ParallelStreamsTest extends OnSharedCluster {
    @Test
    void inArgumentsResultsAndRefs() throws Exception {
        UserProgram program = program("""
                static String cuts(Collection<?> all) {
                    return all.parallelStream().map(String::valueOf).reduce((a, b) -> "(" + a + " " + b + ")").orElse("");
                }

                static List<Collection<?>> containers(int size) {
                    Supplier<IntStream> ids = () -> new Random(size).ints(size, 0, 100_000);
                    Supplier<TreeMap<Integer, Integer>> tree = () -> ids.get().boxed()
                            .collect(Collectors.toMap(id -> id, id -> -id, (a, _) -> a, TreeMap::new));
                    Set<Integer> set = ids.get().boxed().collect(Collectors.toCollection(TreeSet::new));
                    Map<String, Integer> hashed = new HashMap<>();
                    ids.get().forEach(id -> hashed.put("trade " + id, id));
                    return List.of(set, tree.get().keySet(), tree.get().values(), tree.get().entrySet(), hashed.values(),
                            tree.get().descendingKeySet(), ids.get().boxed().collect(Collectors.toCollection(TreeSet::new)).descendingSet());
                }

                @Knot static String ofArgument(Collection<?> all) { return cuts(all); }
                @Knot static String ofRef(Ref<Collection<?>> all) { return cuts(all.get()); }
                @Knot(acceptFirstAnswer = true) static String first(Collection<?> all, Ref<Collection<?>> ref) { return cuts(all) + cuts(ref.get()); }
                @Knot static List<Collection<?>> made(int size) { return containers(size); }

                /** The copy is still a sound tree, which later changes balance as they do the original. */
                @Knot static String ofResult(int size) {
                    List<Collection<?>> all = made(size);
                    all.getFirst().removeIf(id -> id.hashCode() % 3 == 0);
                    return all.stream().map(Main::cuts).toList().toString();
                }

                public static void main(String[] args) {
                    for (int size : new int[] {0, 1, 7, 200}) {
                        for (Collection<?> all : containers(size)) {
                            System.out.println(ofArgument(all));
                            System.out.println(ofRef(Ref.of(all)));
                        }
                        System.out.println(first(containers(size).getFirst(), Ref.of(containers(size).get(1))));
                        System.out.println(ofResult(size));
                    }
                }
                """);

        assertThat(cluster.run(program)).isEqualTo(program.plainOutput());
    }

    @Test
    void alsoIfOnlyMainOrALibraryAsksAndTheResultWasSavedBefore() throws Exception {
        String cuts = ".parallelStream().map(String::valueOf).reduce((a, b) -> '(' + a + ' ' + b + ')').get()";
        UserProgram library = UserProgram.ofSource(
                "sums.Sums",
                "package sums; public class Sums { public static String of(java.util.Set<?> all) { return all" + cuts
                        + "; } }");
        String members = """
                @Knot static Set<Integer> ids(int seed) {
                    return new Random(seed).ints(100, 0, 1000).boxed().collect(Collectors.toCollection(TreeSet::new));
                }

                public static void main(String[] args) { System.out.print(USE); }
                """;
        cluster.run(program(members.replace("USE", "ids(1)")));

        for (UserProgram program : List.of(
                program(members.replace("USE", "ids(1)" + cuts)),
                program(library, members.replace("USE", "sums.Sums.of(ids(2))")))) {
            assertThat(cluster.run(program)).isEqualTo(program.plainOutput());
        }
    }
}
