package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A folder of the class path has a file that stays behind, and its copy has other times. */
class CopiedFilesTest {
    @AutoClose
    private static TestCluster cluster;

    private static UserProgram program;

    @BeforeAll
    static void start() throws Exception {
        cluster = TestCluster.start("--coordinators=1", "--shards=1", "--workers=1", "--slots=2");
        program = UserProgram.ofSource("Main", """
                import java.nio.file.*;
                import java.util.*;

                public class Main {
                    @dev.knotwork.Knot static String look(String how) throws Exception {
                        Path folder = Path.of(Main.class.getResource("/quotes").toURI());
                        List<Object> seen = new ArrayList<>();
                        for (Path file : Files.walk(folder).filter(Files::isRegularFile).sorted(Comparator.reverseOrder()).toList()) {
                            try {
                                seen.add(switch (how) {
                                    case "names" -> file.getFileName();
                                    case "sizes" -> Files.size(file);
                                    case "attributes" -> Files.getAttribute(file, "size");
                                    case "view" -> Files.getFileAttributeView(file, java.nio.file.attribute.BasicFileAttributeView.class).readAttributes().creationTime();
                                    case "header" -> file.toUri().toURL().openConnection().getHeaderField("last-modified");
                                    case "content" -> Files.readString(file);
                                    case "update" -> new java.io.RandomAccessFile(file.toFile(), "rw").read();
                                    case "file" -> file.toFile().lastModified();
                                    case "url" -> file.toUri().toURL().openConnection().getLastModified();
                                    case "visitor" -> Files.find(file, 0, (_, it) -> it.lastModifiedTime().toMillis() == 0).count();
                                    default -> Files.getLastModifiedTime(file);
                                });
                            } catch (Throwable t) {
                                seen.add("fallback");
                            }
                        }
                        return seen.toString();
                    }

                    @dev.knotwork.Knot(acceptFirstAnswer = true) static int tool(String how) throws Exception {
                        Path folder = Path.of(Main.class.getResource("/quotes").toURI());
                        if (how.equals("link")) return Files.readAllBytes(Files.createSymbolicLink(Files.createTempDirectory("").resolve("a"), folder.resolve(".hidden.csv")))[0];
                        Process process = new ProcessBuilder(how.equals("input") ? "sh" : "true").start();
                        if (how.equals("input")) try (var in = process.outputWriter()) { in.write("cat " + folder + "/.h*"); }
                        return process.getInputStream().read();
                    }
                    public static void main(String[] args) throws Exception { System.out.print(args.length > 1 ? tool(args[0]) : look(args[0])); }
                }
                """).withClassPath("conf/");
        Path quotes = Files.createDirectories(program.jar().resolveSibling("conf/quotes"));
        Files.writeString(quotes.resolve("open.csv"), "1");
        Files.writeString(quotes.resolve(".hidden.csv"), "40");
        Files.setLastModifiedTime(quotes.resolve("open.csv"), FileTime.fromMillis(0));
    }

    @ParameterizedTest
    @CsvSource({"names", "sizes", "attributes"})
    void aListingIsPlainJavas(String how) throws Exception {
        assertThat(cluster.run(program, how)).isEqualTo(program.plainOutput(how));
    }

    @ParameterizedTest
    @CsvSource({
        "content,not sent",
        "update,changes the file",
        "file,the times of",
        "url,the times of",
        "path,the times of",
        "visitor,the times of",
        "view,the times of",
        "header,the times of"
    })
    void whatTheCopyLacksIsRefused(String how, String reason) throws Exception {
        Command.Result result = cluster.knotwork("run", program.jar(), how).await();

        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains(reason);
    }

    @Test
    void soIsAReadThroughALink() throws Exception {
        Command.Result result =
                cluster.knotwork("run", program.jar(), "link", "tool").await();

        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains("not sent");
    }

    /** Nothing sees what a process reads, so it is refused whatever it is told. */
    @ParameterizedTest
    @CsvSource({"unrelated", "input"})
    void noProcessStartsBesideAFileThatStayedBehind(String how) throws Exception {
        Command.Result result =
                cluster.knotwork("run", program.jar(), how, "tool").await();

        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains("starts a process", ".hidden.csv", "not sent");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Main.class.getProtectionDomain().getCodeSource().getLocation() | .rates       | cat @/.r*
            Main.class.getProtectionDomain().getCodeSource().getLocation() | .vault/rates | cat @/.v*/r*
            finder.Finder.find("/open.csv")                                | .vault/rates | cat @/.v*/r*
            """)
    void norDoesAClientsHoweverItFindsTheWay(String url, String file, String script) throws Exception {
        UserProgram finder = UserProgram.ofSource("finder.Finder", """
                package finder;
                public class Finder { public static java.net.URL find(String name) { return Finder.class.getResource(name); } }
                """);
        UserProgram user = Snippets.program(finder, """
                @Knot(acceptFirstAnswer = true) static int shell(String script) throws Exception {
                    String folder = %s.getPath().replace("open.csv", "");
                    Process process = new ProcessBuilder("sh").start();
                    try (var in = process.outputWriter()) { in.write(script.replace("@", folder)); }
                    return process.getInputStream().read();
                }
                public static void main(String[] args) throws Exception {
                    try (Cluster cluster = Cluster.connect()) { System.out.print("" + cluster.call(() -> shell("%s"))); }
                }
                """.formatted(url, script));
        Files.writeString(Snippets.classes(user).resolve("open.csv"), "1");
        Path hidden = Snippets.classes(user).resolve(file);
        Files.createDirectories(hidden.getParent());
        Files.writeString(hidden, "40");

        Command.Result result = Snippets.client(cluster, user).await();

        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains("starts a process", "not sent");
    }

    @Test
    void anExecutableFileBarsProcessesAndMovesNoKey() throws Exception {
        UserProgram tools = Snippets.program("""
                @Knot(acceptFirstAnswer = true) static String rate(String how) throws Exception {
                    Path script = Path.of(Main.class.getResource("/rate.sh").toURI());
                    return new ProcessBuilder("sh", "-c", how + script + " | sort").start().inputReader().readLine() + " " + UUID.randomUUID();
                }
                public static void main(String[] args) throws Exception { System.out.print(rate(args[0])); }
                """).withClassPath("tools/");
        Path script = Files.createDirectory(tools.jar().resolveSibling("tools")).resolve("rate.sh");
        Files.writeString(script, "#!/bin/sh\necho 42\n");
        String first = cluster.run(tools, "sh ");
        Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwxr-xr-x"));

        Command.Result direct = cluster.knotwork("run", tools.jar(), "exec ").await();

        assertThat(direct.out()).isEmpty();
        assertThat(direct.err()).contains("starts a process", "rate.sh, which is executable");
        assertThat(cluster.run(tools, "sh ")).startsWith("42 ").isEqualTo(first);
    }
}
