package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.code.library.Classes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A function sees the machine of its caller or is refused, and leaves the worker's JVM as it found it. */
class InputsTest {
    private static final Map<String, String> HERE = Map.of();

    private static final Map<String, String> ABROAD = Map.of(
            "TZ",
            "Asia/Kathmandu",
            "JAVA_TOOL_OPTIONS",
            "-Duser.language=tr -Duser.country=TR -Dfile.encoding=ISO-8859-9 -XX:ActiveProcessorCount=3"
                    + " -XX:+UnlockDiagnosticVMOptions -XX:-UseLibmIntrinsic");

    private static TestCluster cluster;

    @TempDir
    Path dir;

    private String source;
    private UserProgram program;

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.start("--coordinators", "1", "--workers", "1", "--slots", "2", "--worker-heap", "512m");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void compile() throws IOException {
        source = Files.readString(Path.of("src/test/resources/programs/Surroundings.java"))
                .replace("FOLDER", dir.toString());
        program = compiled(source);
        Files.writeString(dir.resolve("rate"), "4.5");
    }

    @Test
    void eachAnalystGetsWhatPlainJavaGivesOnTheirOwnMachine() throws Exception {
        String probes =
                "zone locale parent locale-in-pool charset cores math calendar large main-moves zone locale parent";

        assertThat(run(HERE, probes)).isEqualTo(plain(HERE, probes));
        assertThat(run(ABROAD, probes)).isEqualTo(plain(ABROAD, probes)).isNotEqualTo(plain(HERE, probes));
    }

    @Test
    void analystsShareResultsUnlessTheyDifferInWhatWasRead() throws Exception {
        program = UserProgram.ofSource(
                "Surroundings", source.replace("Math.", "StrictMath.").replace("Math::", "StrictMath::"));
        Map<String, String> elsewhere = Map.of("DESK", "rates", "JAVA_TOOL_OPTIONS", "-Ddesk.name=x -Duser.dir=/tmp");

        assertThat(run(HERE, "random")).isEqualTo(run(ABROAD, "random"));
        List<String> abroad = run(ABROAD, "random-in-zone");
        assertThat(run(HERE, "random-in-zone")).isNotEqualTo(abroad).isEqualTo(run(elsewhere, "random-in-zone"));
        assertThat(run(ABROAD, "random-in-zone")).isEqualTo(abroad);
    }

    @Test
    void aResultThatFoundASettingAbsentIsNotServedToOneWhoHasIt() throws Exception {
        String probes = "property property-table variable";

        assertThat(run(HERE, probes)).containsExactly("unset", "unset", "unset");
        List<String> lines = run(Map.of("DESK_8", "on", "JAVA_TOOL_OPTIONS", "-Ddesk.mode=fast"), probes);
        assertThat(lines).hasSize(3).allMatch(line -> line.startsWith("refused"));
        assertThat(lines.getFirst()).contains("system property desk.mode", "Surroundings.java:");
        assertThat(lines.getLast()).contains("environment variable DESK_8");
    }

    @Test
    void hashCodesAreTheSameEverywhereAndAResultMayNotDependOnThem() throws Exception {
        List<String> lines = run(HERE, "hashes main-hashes enum-count enum-order");

        assertThat(lines.get(0)).isEqualTo(lines.get(1));
        assertThat(lines.get(2)).isEqualTo(plain(HERE, "enum-count").getFirst());
        assertThat(lines.get(3)).startsWith("refused").contains("Side", "EnumMap");
    }

    @Test
    void filesTheNetworkAndTheDateAreRefusedEvenIfTheErrorIsCaught() throws Exception {
        List<String> lines = run(
                HERE,
                "file stream channel random-access size attributes folder working-folder socket process today date date-of-stopwatch tomorrow days-left this-year"
                        + " hiding-file hiding-today file-in-pool hiding-file-in-initializer hiding-file-in-initializer");

        assertThat(lines).hasSize(21).allMatch(line -> line.startsWith("refused"));
        assertThat(lines.getFirst()).contains("reads the file " + dir.resolve("rate"), "acceptFirstAnswer");
    }

    @Test
    void aReadingOfTheClockMayNotLeaveItsMethod() throws Exception {
        assertThat(run(HERE, "date-of-helper date-of-record days-of-helper"))
                .hasSize(3)
                .allMatch(line -> line.startsWith("refused") && line.contains("reads the clock"));
    }

    @Test
    void aLibrarysInitializerMayScanTheClassPathAndKeepTheYearButNotTheDay() throws Exception {
        UserProgram library = UserProgram.ofSource("org.other.Setup", """
                package org.other;
                import java.io.*;
                import java.util.*;
                public class Setup {
                    public static class Day { public static final int NOW = Calendar.getInstance().get(Calendar.DATE); }
                    public static class Year { public static final int NOW = Calendar.getInstance().get(Calendar.YEAR); }
                    public static class Plugins {
                        public static int jars;
                        static {
                            for (String jar : System.getProperty("java.class.path").split(":")) {
                                try (var _ = new RandomAccessFile(jar, "r")) { jars++; } catch (IOException _) {}
                            }
                        }
                    }
                }""");
        program = UserProgram.using(library, "Uses", """
                import dev.knotwork.*;
                import org.other.Setup;
                public class Uses {
                    @Knot static boolean scans() { return Setup.Plugins.jars > 0 && Setup.Year.NOW > 0; }
                    @Knot static int day() { return Setup.Day.NOW; }
                    public static void main(String[] args) {
                        System.out.println(scans());
                        try { day(); } catch (KnotworkException e) { System.out.println(e.getMessage()); }
                    }
                }""");

        List<String> lines = run(HERE, "");
        assertThat(lines.getFirst()).isEqualTo("true");
        assertThat(lines.getLast()).contains("today's date");
    }

    @Test
    void aDeclaredFunctionKeepsItsFirstAnswer() throws Exception {
        assertThat(run(HERE, "declared")).containsExactly("[4.5 true, 4.5 true]");
        Files.writeString(dir.resolve("rate"), "9");

        assertThat(run(HERE, "declared")).containsExactly("[4.5 true, 4.5 true]");
    }

    @Test
    void aDeclaredFunctionMayNotKeepAnInputForOthers() throws Exception {
        List<String> lines = run(HERE, "declared-getter declared-initializer");

        assertThat(lines.getFirst()).startsWith("refused").contains("Surroundings.keptRate");
        assertThat(lines.getLast()).startsWith("refused").contains("in a class initializer");
    }

    @Test
    void aProviderThatMainPutsFirstIsNotPassedOver() throws Exception {
        List<String> lines = run(HERE, "digest main-inserts-provider digest");

        assertThat(lines.getFirst()).isEqualTo("SUN");
        assertThat(lines.getLast()).startsWith("refused").contains("another order: Bank, SUN");
    }

    @Test
    void logsAndResourcesAreAllowedButNoStopwatchNorScratchFile() throws Exception {
        String probes = "date-of-number log resource";

        assertThat(run(HERE, probes)).isEqualTo(plain(HERE, probes));
        assertThat(run(HERE, "stopwatch lap append scratch"))
                .zipSatisfy(
                        List.of("reads the clock", "reads the clock", "changes the file", "uses the temporary file"),
                        (line, deed) -> assertThat(line).startsWith("refused").contains(deed));
    }

    @Test
    void noFunctionChangesTheJvmForAnother() throws Exception {
        assertThat(run(HERE, "set-zone set-locale set-property set-provider set-output"))
                .hasSize(5)
                .allMatch(line -> line.startsWith("refused") && line.contains("would change the worker's JVM"));
        Files.copy(Path.of(System.getProperty("java.home"), "lib/libsyslookup.so"), dir.resolve("libvendor.so"));
        assertThat(run(HERE, "register native")).containsExactly("Desk 1", "done");

        program = compiled(source.replace("priced", "valued"));
        assertThat(run(HERE, "register native")).isEqualTo(plain(HERE, "register native"));
        // Only a program that registers nothing may look without using the class that does.
        program = UserProgram.ofSource(
                "Surroundings",
                source.replaceAll("(?m)^ *(Security.addProvider|java.sql.DriverManager.registerDriver).*", ""));
        assertThat(run(HERE, "zone locale property registered"))
                .isEqualTo(plain(HERE, "zone locale property registered"));
    }

    @Test
    void aPassingFaultLeavesNoFallbackAndNoBrokenClass() throws Exception {
        String probes = "initializer hiding-initializer swallowed swallowed-in-pool";
        Path outage = Files.createFile(dir.resolve("outage"));
        assertThat(run(HERE, probes)).hasSize(4).doesNotContain("sound", "fallback");
        Files.delete(outage);

        assertThat(run(HERE, probes)).containsExactly("sound", "sound", "sound", "sound");
    }

    private static UserProgram compiled(String source) throws IOException {
        return UserProgram.ofSource("Surroundings", source).withResource(Classes.VOUCHED, "Surroundings$Linked");
    }

    private List<String> run(Map<String, String> environment, String probes) throws Exception {
        Map<String, String> all = new HashMap<>(cluster.environment());
        all.putAll(environment);
        return lines(Command.knotwork(all, "run", program.jar(), dir, probes.split(" ", -1)));
    }

    private List<String> plain(Map<String, String> environment, String probes) throws Exception {
        return lines(program.plain(environment, dir, probes.split(" ", -1)));
    }

    private static List<String> lines(Command command) throws InterruptedException {
        return command.await().output().lines().toList();
    }
}
