package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A result depends on the resources and libraries that its program has looked for, and on no others. */
class LookedForTest extends OnSharedCluster {
    private static final String SERVICE = "META-INF/services/java.util.function.IntSupplier";
    private static final String POM = "META-INF/maven/desk/model/pom.properties";
    private static final String RATE = "data/rate.txt";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUnreadResourceRunsNothingAgainAndAMissedOneDoes(boolean inFolder) throws Exception {
        Path code = model(
                "text(Model.class.getResource(\"/data/here.txt\")) + text(Model.class.getResource(\"/data/rate.txt\"))",
                inFolder);
        String first = run(code);

        put(code, Map.of(POM, "version=2", "data/unread.txt", "new"));
        assertThat(run(code)).isEqualTo(first).startsWith("herenone ");

        put(code, Map.of(RATE, "5"));
        assertThat(run(code)).startsWith("here5 ");
    }

    @Test
    void aNewLibraryCountsOnlyOnceItGivesAServiceThatIsAskedFor() throws Exception {
        Path jar = model(
                "\"\" + java.util.ServiceLoader.load(java.util.function.IntSupplier.class).findFirst().map(java.util.function.IntSupplier::getAsInt).orElse(0)",
                false);
        String first = run(jar);

        Path driver = driver(1, jar);
        put(driver, Map.of("META-INF/services/java.sql.Driver", "org.driver.Driver", POM, "version=1"));
        new UserProgram(jar, "Model").withClassPath("driver.jar");
        assertThat(run(jar)).isEqualTo(first).startsWith("0 ");

        for (int version = 1; version <= 2; version++) {
            put(driver(version, jar), Map.of(SERVICE, "org.driver.Driver"));
            assertThat(run(jar)).startsWith(version + " ");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "text(new java.net.URL(HERE, \"rate.txt\"))",
                "\"\" + ((java.net.JarURLConnection) HERE.openConnection()).getJarFile().stream().count()",
                "\"\" + new java.util.zip.ZipFile(code().toFile()).getEntry(\"data/rate.txt\")",
                "\"\" + Files.exists(FileSystems.newFileSystem(code()).getPath(\"data/rate.txt\"))",
                "\"\" + Model.class.getPackage().getImplementationVersion()"
            })
    void aLookIntoAJarPastTheLoaderCounts(String expression) throws Exception {
        assertSeesEdit(model(expression, false));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "\"\" + Files.exists(code().resolve(\"data/rate.txt\"))",
                "\"\" + code().resolve(\"data\").toFile().list().length"
            })
    void aLookIntoAFolderPastTheLoaderCounts(String expression) throws Exception {
        assertSeesEdit(model(expression, true));
    }

    private void assertSeesEdit(Path code) throws Exception {
        String before = run(code).split(" ", -1)[0];

        put(
                code,
                Map.of(
                        RATE,
                        "5",
                        "META-INF/MANIFEST.MF",
                        "Manifest-Version: 1.0\nMain-Class: desk.Model\nImplementation-Version: 2\n"));

        assertThat(run(code).split(" ", -1)[0])
                .isNotEqualTo(before)
                .isEqualTo(new UserProgram(code, "desk.Model").plainOutput(dir).split(" ", -1)[0]);
    }

    /** It prints the expression, and then a number that tells when that was computed. */
    private static Path model(String expression, boolean inFolder) throws IOException {
        Path jar = UserProgram.ofSource("desk.Model", """
                        package desk;
                        import java.nio.file.*;
                        public class Model {
                            static String text(java.net.URL url) throws Exception {
                                try (var in = url == null ? null : url.openStream()) {
                                    return in == null ? "none" : new String(in.readAllBytes(), "UTF-8");
                                } catch (java.io.FileNotFoundException absent) {
                                    return "none";
                                }
                            }
                            static Path code() throws Exception {
                                return Path.of(Model.class.getProtectionDomain().getCodeSource().getLocation().toURI());
                            }
                            @dev.knotwork.Knot static String value(String test) throws Exception {
                                java.net.URL HERE = Model.class.getResource("/data/here.txt");
                                return %s + " " + Probe.nanoTime();
                            }
                            public static void main(String[] args) throws Exception { System.out.print(value(args[0])); }
                        }
                        """.formatted(expression)).jar();
        Path code = inFolder ? jar.resolveSibling("classes") : jar;
        put(code, Map.of("data/here.txt", "here", POM, "version=1"));
        return code;
    }

    private static Path driver(int version, Path beside) throws IOException {
        Path jar = UserProgram.ofSource(
                        "org.driver.Driver",
                        "package org.driver; public class Driver implements java.util.function.IntSupplier { public int getAsInt() { return getClass().getFields().length + "
                                + version + "; } }")
                .jar();
        return Files.write(beside.resolveSibling("driver.jar"), Files.readAllBytes(jar));
    }

    private static void put(Path code, Map<String, String> files) throws IOException {
        try (FileSystem jar = Files.isDirectory(code) ? null : FileSystems.newFileSystem(code)) {
            for (var file : files.entrySet()) {
                Path path = (jar == null ? code : jar.getPath("/")).resolve(file.getKey());
                Files.createDirectories(path.getParent());
                Files.writeString(path, file.getValue());
            }
        }
    }

    private String run(Path code) throws Exception {
        return cluster.knotwork("run", code, dir).await().output();
    }
}
