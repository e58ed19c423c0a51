package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The JDK reads some properties once, when it first needs them, so {@code main} may still set them. */
class LateSettingsTest extends OnSharedCluster {
    private static UserProgram withMain(String body) throws IOException {
        return program("""
                static final String ZONE = "user.timezone", POOL = "java.util.concurrent.ForkJoinPool.common.parallelism";

                static String zone() { return java.time.ZoneId.systemDefault() + " " + new Date(0); }

                static String pool() {
                    return ForkJoinPool.getCommonPoolParallelism() + " " + IntStream.range(0, 1000).parallel().reduce(1, Integer::sum);
                }

                @Knot static int one() { return 1; }
                @Knot static String property(String name) { return System.getProperty(name); }

                @Knot static String zoneThere() { return zone(); }

                @Knot static String poolThere() { return pool(); }

                static void set(String name, String value) { System.setProperty(name, value); }

                static void show(Object value) { System.out.println(value); }

                public static void main(String[] args) { %s }
                """.formatted(body));
    }

    @ParameterizedTest
    @ValueSource(strings = {"""
                show(System.getProperty(ZONE));
                Map.of(ZONE, "Asia/Kathmandu", POOL, "77").forEach(System.getProperties()::putIfAbsent);
                show(zoneThere() + poolThere());
                show(Knotwork.map(upTo(4), n -> zone() + one()) + zone() + pool());
                """, """
                set(ZONE, "Asia/Tokyo");
                set(POOL, "77");
                show(zone() + pool());
                set(ZONE, "Asia/Kathmandu");
                set(POOL, "5");
                show(zoneThere() + poolThere() + zone() + pool());
                """, """
                show(zoneThere());
                set(ZONE, "Asia/Kathmandu");
                TimeZone.setDefault(null);
                show(zoneThere() + zone());
                """, """
                show(System.getProperty(ZONE) + zone());
                show(property(ZONE) + System.getProperty(ZONE));
                """})
    void aPropertyCountsUntilTheProgramsOwnFirstUse(String body) throws Exception {
        UserProgram program = withMain(body);

        assertThat(cluster.run(program)).isEqualTo(program.plainOutput());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "set(ZONE, \"Asia/Tokyo\"); one(); set(ZONE, \"Asia/Kathmandu\"); show(zoneThere());",
                "one(); set(ZONE, \"Etc/Greenwich\"); show(zone()); System.clearProperty(ZONE);",
                "one(); set(POOL, \"77\"); show(pool());",
                "set(\"java.util.Arrays.useLegacyMergeSort\", \"true\"); show(0);"
            })
    void aChangeThatMayComeTooLateIsRefused(String body) throws Exception {
        Command.Result result = cluster.knotwork("run", withMain(body).jar()).await();

        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains("KnotworkException", "reads it only once");
        assertThat(result.status()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "zoneThere(); show(System.getProperty(ZONE));",
                "zoneThere(); show(System.getProperties().get(ZONE));",
                "show(property(ZONE));"
            })
    void aReadOfTheZonesPropertyThatACallMayHaveFilledInIsRefused(String body) throws Exception {
        Command.Result result = cluster.knotwork("run", withMain(body).jar()).await();

        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains("KnotworkException", "ZoneId.systemDefault()");
    }
}
