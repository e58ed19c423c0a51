package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
                ForkJoinPool.commonPool().setParallelism(77);
                show(poolThere() + pool());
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
                "poolThere(); ForkJoinPool.commonPool().setParallelism(77); show(poolThere());",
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

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            java.net.preferIPv6Addresses | true    | java.net.InetAddress.getLoopbackAddress()
            jdk.tls.client.protocols     | TLSv1.2 | List.of(javax.net.ssl.SSLContext.getDefault().getDefaultSSLParameters().getProtocols())
            setParallelism               | unread  | ForkJoinPool.commonPool().setParallelism(3)
            """)
    void aFunctionIsRefusedWhatOnlyItsWorkersJvmCouldSet(String name, String value, String use) throws Exception {
        UserProgram program = program("""
                @Knot static String use() throws Exception { return "" + %s; }
                public static void main(String[] args) throws Exception {
                    System.setProperty(args[0], args[1]);
                    System.out.print(use());
                }
                """.formatted(use));

        assertThat(cluster.knotwork("run", program.jar(), name, value).await().err())
                .contains("KnotworkException", name);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            true  | jdk.tls.namedGroups          | secp384r1 | List.of(javax.net.ssl.SSLContext.getDefault().getDefaultSSLParameters().getNamedGroups())
            true  | java.net.preferIPv6Addresses | true      | java.net.InetAddress.getLoopbackAddress()
            true  | jdk.tls.client.protocols     | TLSv1.2   | List.of(javax.net.ssl.SSLContext.getDefault().getDefaultSSLParameters().getProtocols())
            false | java.net.preferIPv4Stack     | true      | one()
            false | jsse.enableSNIExtension      | false     | one()
            """)
    void mainGetsANetworkSettingThatItSetsOrAnError(boolean isRefused, String name, String value, String use)
            throws Exception {
        UserProgram program = program("""
                @Knot static int one() { return 1; }
                public static void main(String[] args) throws Exception {
                    System.setProperty(args[0], args[1]);
                    System.out.print(%s);
                }
                """.formatted(use));

        Command.Result result =
                cluster.knotwork("run", program.jar(), name, value).await();
        if (isRefused) {
            assertThat(result.out()).isEmpty();
            assertThat(result.err()).contains("KnotworkException", "-D" + name);
        } else {
            assertThat(result.output()).isEqualTo(program.plainOutput(name, value));
        }
    }

    @Test
    void assertionsForAClassOrAPackageHoldInFunctions() throws Exception {
        UserProgram program = program("""
                static boolean asserts() {
                    boolean on = false;
                    assert on = true;
                    return on;
                }
                @Knot static boolean checked() { return asserts(); }
                public static void main(String[] args) { System.out.print(asserts() + " " + checked()); }
                """);

        for (String flags : List.of("-da", "-ea:Main", "-ea -da:Main", "-enableassertions:...", "-ea", "-ea -da:...")) {
            assertThat(WrongAnswers.withFlags(cluster, flags, "run", program.jar())
                            .await()
                            .output())
                    .as(flags)
                    .isEqualTo(flags.contains("-da") ? "false false" : "true true");
        }
    }
}
