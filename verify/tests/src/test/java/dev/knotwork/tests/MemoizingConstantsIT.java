package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.Knot;
import dev.knotwork.guard.jdk.ClassLocation;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Constants that hold a library's cache or memoized supplier. It needs the dist profile, which fetches Guava. */
class MemoizingConstantsIT extends OnSharedCluster {
    private static final Path LIB =
            Path.of("../../examples/swaps/target/lib").toAbsolutePath().normalize();

    @Test
    void anEditToWhatOneHasMemoizedIsSeen() throws Exception {
        String source = """
                static final class Case {
                    final Supplier<List<Integer>> shocks = Suppliers.memoize(ArrayList::new);
                    Case(int shock) { shocks.get().add(shock); }
                }

                static final class Cases { static final Case CRASH = new Case(%d); }

                @Knot static int shock(Case given) { return given.shocks.get().getFirst(); }
                @Knot static int inRef(Ref<Case> given) { return shock(given.get()); }
                @Knot static int worst() { return shock(Cases.CRASH); }

                public static void main(String[] args) { System.out.print(worst() + " " + inRef(Ref.of(Cases.CRASH))); }
                """;

        assertThat(cluster.run(program(source.formatted(10)))).isEqualTo("10 10");
        assertThat(cluster.run(program(source.formatted(25)))).isEqualTo("25 25");
    }

    @Test
    void soIsOneInAProgramWithFirstAnswers() throws Exception {
        String source = """
                static final class Case {
                    final Supplier<List<Integer>> shocks = Suppliers.memoize(ArrayList::new);
                    Case(int shock) { shocks.get().add(shock); }
                    String draw() { return shocks.get().getFirst() + "/" + Probe.random(); }
                }

                static final class Cases { static final Case CRASH = new Case(%d); }

                @Knot static String inside(Ref<Case> given) { return given.get().draw(); }
                @Knot(acceptFirstAnswer = true) static String first(Case given) { return given.draw(); }
                @Knot(acceptFirstAnswer = true) static String firstInside(Ref<Case> given) { return given.get().draw(); }
                @Knot static String handOn(Ref<Case> given) { return inside(given) + " " + firstInside(given); }
                @Knot static String worst() { return handOn(Ref.of(Cases.CRASH)) + " " + first(Cases.CRASH); }

                public static void main(String[] args) {
                    System.out.print(inside(Ref.of(Cases.CRASH)) + " " + firstInside(Ref.of(Cases.CRASH)) + " " + first(Cases.CRASH));
                    System.out.print(" " + worst() + "%s");
                }
                """;

        String before = cluster.run(program(source.formatted(10, "")));

        assertThat(before).matches("(10/\\S+ 10/\\S+ 10/\\S+) \\1");
        assertThat(cluster.run(program(source.formatted(25, "")))).matches("(25/\\S+ 25/\\S+ 25/\\S+) \\1");
        assertThat(cluster.run(program(source.formatted(10, ".")))).isEqualTo(before + ".");
    }

    @Test
    void aFirstAnswerGivesBackTheGuavaCollectionThatItWasPassed() throws Exception {
        String printed = cluster.run(program("""
                @Knot(acceptFirstAnswer = true) static List<Object> wrap(Object given) { return List.of(given); }

                public static void main(String[] args) {
                    for (Object given : List.of(
                            com.google.common.collect.ImmutableSortedSet.of("EUR", "USD"),
                            com.google.common.collect.ImmutableMap.of("USD", 1.0),
                            List.of(com.google.common.collect.ImmutableMultiset.of(1, 1)))) {
                        System.out.print(wrap(given).getFirst().equals(given) + " ");
                    }
                }
                """));

        assertThat(printed).isEqualTo("true true true ");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "com.google.common.cache.LoadingCache<Integer, Double> memo = CacheBuilder.newBuilder().maximumSize(10).build(CacheLoader.from(k -> slope * k))",
                "com.github.benmanes.caffeine.cache.LoadingCache<Integer, Double> memo = Caffeine.newBuilder().maximumSize(10).build(k -> slope * k)"
            })
    void oneWithACacheIsPassedAndReturnedUntilMainChangesIt(String cache) throws Exception {
        String source =
                """
                static final class Curve {
                    final %s;
                    Curve(double slope) { %s; }
                }

                static final class Curves { static final Curve BASE = new Curve(%%d); }

                @Knot static double rate(Curve curve, int term) throws Exception { return curve.memo.get(term); }
                @Knot static Curve base() { return Curves.BASE; }

                public static void main(String[] args) throws Exception {
                    System.out.print(rate(Curves.BASE, 1) + " " + (base() == Curves.BASE) + " ");
                    System.out.print(Curves.BASE.memo.get(2) + " " + rate(Curves.BASE, 2) + " ");
                    Curves.BASE.memo.put(3, 0.0);
                    try { System.out.print(rate(Curves.BASE, 3)); } catch (KnotworkException e) { System.out.print(e.getMessage()); }
                }
                """.formatted(cache.substring(0, cache.indexOf(" =")), cache.substring(cache.indexOf("memo =")));

        assertThat(cluster.run(program(source.formatted(2))))
                .startsWith("2.0 true 4.0 4.0 ")
                .contains("has changed at");
        assertThat(cluster.run(program(source.formatted(3)))).startsWith("3.0 true 6.0 6.0 ");
    }

    private static UserProgram program(String members) throws IOException {
        String source = """
                import com.github.benmanes.caffeine.cache.Caffeine;
                import com.google.common.base.Suppliers;
                import com.google.common.cache.CacheBuilder;
                import com.google.common.cache.CacheLoader;
                import dev.knotwork.*;
                import java.util.*;
                import java.util.function.Supplier;

                public class Main { %s }
                """.formatted(members);
        List<Path> jars = List.of(
                LIB.resolve("guava-33.4.0-jre.jar"),
                LIB.resolve("failureaccess-1.0.2.jar"),
                ClassLocation.of(Caffeine.class));
        String path = jars.stream()
                .map(Path::toString)
                .collect(Collectors.joining(File.pathSeparator, "", File.pathSeparator + ClassLocation.of(Knot.class)));
        return UserProgram.compile("Main", source, path)
                .withClassPath(jars.stream().map(jar -> jar.toUri().toString()).collect(Collectors.joining(" ")));
    }
}
