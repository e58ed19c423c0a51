package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.program;
import static dev.knotwork.tests.WrongAnswers.showsOtherThan;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Open bugs in which a program is not started as plain Java starts it. */
class KnownLaunchBugsTest extends OnSharedCluster {
    @Test
    @KnownBug("12.6")
    void aSourceProgramFindsAClassBesideItByName() throws Exception {
        Files.writeString(dir.resolve("GoldRule.java"), "public class GoldRule {}");
        Path source = Files.writeString(dir.resolve("Rules.java"), """
                public class Rules {
                    @dev.knotwork.Knot static String rule(String desk) {
                        try { return Class.forName(desk + "Rule").getName(); } catch (ClassNotFoundException e) { return "none"; }
                    }

                    public static void main(String[] args) { System.out.print(rule("Gold")); }
                }
                """);

        showsOtherThan(plainOutput(source), cluster.knotwork("run", source));
    }

    @Test
    @KnownBug("12.6")
    void aSourceProgramFindsItsOwnFolder() throws Exception {
        Files.createFile(dir.resolve("shock.txt"));
        Path source = Files.writeString(dir.resolve("Shocks.java"), """
                import java.nio.file.*;

                public class Shocks {
                    @dev.knotwork.Knot static int value(boolean shocked) { return shocked ? 975 : 1000; }

                    public static void main(String[] args) throws Exception {
                        Path own = Path.of(Shocks.class.getProtectionDomain().getCodeSource().getLocation().toURI());
                        System.out.print(value(Files.exists(own.resolveSibling("shock.txt"))));
                    }
                }
                """);

        showsOtherThan(plainOutput(source), cluster.knotwork("run", source));
    }

    @Test
    @KnownBug("12.7")
    void assertionsForOneClassHoldInItsFunctions() throws Exception {
        UserProgram program = program("""
                static boolean asserts() {
                    boolean on = false;
                    assert on = true;
                    return on;
                }

                @Knot static boolean checked() { return asserts(); }

                public static void main(String[] args) { System.out.print(asserts() + " " + checked()); }
                """);

        showsOtherThan("true true", WrongAnswers.withFlags(cluster, "-ea:Main", "run", program.jar()));
    }

    @Test
    @KnownBug("15.1")
    void aMissingLibraryWithABackslashIsSkipped() throws Exception {
        UserProgram program = program("""
                @Knot static int square(int n) { return n * n; }

                public static void main(String[] args) { System.out.print(square(7)); }
                """).withClassPath("lib\\gone.jar");
        assertThat(program.plainOutput()).isEqualTo("49");

        Command.Result result = cluster.knotwork("run", program.jar()).await();

        shows(() -> assertThat(result.out()).as(result.err()).isEqualTo("49"));
    }

    private static String plainOutput(Path source) throws Exception {
        return Command.java(Map.of(), "-cp", System.getProperty("java.class.path"), source)
                .await()
                .output();
    }
}
