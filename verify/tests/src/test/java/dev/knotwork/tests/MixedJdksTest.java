package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.cli.Main;
import dev.knotwork.cli.local.Jvm;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A fleet that is half updated. Its second JDK is the same one under another vendor's name. */
class MixedJdksTest extends OnSharedCluster {
    /** Runs {@code knotwork} as if on another vendor's JDK. The JVM ignores a flag for that. */
    static final class OnOtherJdk {
        public static void main(String[] arguments) throws Exception {
            System.setProperty("java.vendor", "Acme");
            Main.main(arguments);
        }
    }

    @Test
    void eachCallerIsServedByItsOwnJdkAndFirstAnswersAreShared() throws Exception {
        UserProgram library = UserProgram.ofSource("probe.Jdk", """
                package probe;

                public class Jdk { public static String vendor() { return System.getProperty("java.vendor"); } }
                """);
        UserProgram program = program(library, """
                @Knot static String vendor(int item) { return probe.Jdk.vendor(); }

                @Knot(acceptFirstAnswer = true) static String fixing() { return probe.Jdk.vendor(); }

                @Knot static String all() { return new TreeSet<>(Knotwork.map(upTo(200), item -> vendor(item))) + " " + fixing(); }

                public static void main(String[] args) {
                    try { System.out.print(all()); } catch (KnotworkException e) { System.out.print(e.getMessage()); }
                }
                """);
        String real = System.getProperty("java.vendor");

        assertThat(cluster.run(program)).isEqualTo("[%s] %s", real, real);
        assertThat(onOtherJdk("run", program.jar()).await().output())
                .contains("No worker has your JDK, which is Acme " + Runtime.version(), "Install", real);

        try (Command _ = onOtherJdk("worker", "--slots=2")) {
            cluster.awaitStatus(status -> status.workers().size() == 2);

            assertThat(onOtherJdk("run", program.jar()).await().output()).isEqualTo("[Acme] " + real);
        }
    }

    @Test
    void otherZoneRulesRefuseNoFixedZoneAndReplaceNoFirstAnswer() throws Exception {
        UserProgram program = program("""
                @Knot static int hour(String zone) { return java.time.Instant.EPOCH.atZone(java.time.ZoneId.of(zone)).getHour() + TimeZone.getTimeZone(zone).getDSTSavings(); }

                @Knot(acceptFirstAnswer = true) static String draw() { return TimeZone.getDefault().getID() + UUID.randomUUID(); }

                @Knot static String zone() { return TimeZone.getDefault().getID(); }

                public static void main(String[] args) throws Exception {
                    TimeZone.setDefault(TimeZone.getTimeZone("Etc/UTC"));
                    try (var cluster = dev.knotwork.Cluster.connect(System.getenv("KNOTWORK_CLUSTER"))) {
                        String first = cluster.call(() -> draw());

                        var providers = java.time.zone.ZoneRulesProvider.class.getDeclaredField("PROVIDERS");
                        providers.setAccessible(true);
                        Object rules = ((List<?>) providers.get(null)).getFirst();
                        var edition = rules.getClass().getDeclaredField("versionId");
                        edition.setAccessible(true);
                        edition.set(rules, "2025a");
                        System.setProperty("updated", "true");

                        System.out.println(cluster.call(() -> hour("UTC") + " " + hour("Etc/GMT-3") + " " + zone()) + " " + first.equals(cluster.call(() -> draw())));
                        try { cluster.call(() -> hour("Asia/Tokyo")); } catch (KnotworkException e) { System.out.print(e.getMessage()); }
                    }
                }
                """);

        assertThat(Snippets.client(cluster, program, "--add-opens=java.base/java.time.zone=ALL-UNNAMED")
                        .await()
                        .output())
                .startsWith("0 3 Etc/UTC true\n")
                .contains("edition 2025a");
    }

    private static Command onOtherJdk(String command, Object argument) throws IOException {
        List<String> words = new ArrayList<>(Jvm.commandNamed(command));
        words.set(words.indexOf(Main.class.getName()), OnOtherJdk.class.getName());
        return Command.start(cluster.environment(), words, argument);
    }
}
