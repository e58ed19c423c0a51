package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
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
                                    case "link" -> Files.readString(Files.createSymbolicLink(Files.createTempDirectory("").resolve("a"), file));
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
                        Path folder = how.equals("input") ? Path.of(Main.class.getResource("/quotes").toURI())
                                : Path.of(Main.class.getResource("/quotes/open.csv").toURI()).getParent();
                        Process process = (switch (how) {
                            case "argument" -> new ProcessBuilder("sh", "-c", "cat " + folder + "/.h*");
                            case "unrelated" -> new ProcessBuilder("echo", "A");
                            case "folder" -> new ProcessBuilder("sh", "-c", "cat .h*").directory(folder.toFile());
                            default -> new ProcessBuilder("sh");
                        }).start();
                        if (how.endsWith("input")) try (var in = process.outputWriter()) { in.write("cat " + folder + "/.h*"); }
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
        "update,not sent",
        "link,not sent",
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
    void aProcessThatReadsNoSuchFileRuns() throws Exception {
        assertThat(cluster.run(program, "unrelated", "tool")).isEqualTo("65");
    }

    @ParameterizedTest
    @CsvSource({".rates,cat /.r*", ".rates,cp /.r* /dev/stdout", ".vault/rates,cat /.v*/r*"})
    void aPathFromACodeSourceLeadsToAnErrorToo(String file, String script) throws Exception {
        UserProgram client = Snippets.program("""
                @Knot(acceptFirstAnswer = true) static int tool(String script) throws Exception {
                    String folder = Main.class.getProtectionDomain().getCodeSource().getLocation().getPath();
                    Process process = new ProcessBuilder("sh").start();
                    try (var in = process.outputWriter()) { in.write(script.replace("/.", folder + ".")); }
                    return process.getInputStream().read();
                }
                public static void main(String[] args) throws Exception {
                    try (Cluster cluster = Cluster.connect()) { System.out.print("" + cluster.call(() -> tool("%s"))); }
                }
                """.formatted(script));
        hide(Snippets.classes(client).resolve(file));

        Command.Result result = Snippets.client(cluster, client).await();

        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains("starts a process", "not sent");
    }

    @ParameterizedTest
    @KnownBug("process-beside-private-folder")
    @CsvSource(delimiter = '|', textBlock = """
            Main.class.getResource("/open.csv") | echo A       | 65
            finder.Finder.find("/open.csv")     | cat @/.v*/r* | refused
            """)
    void aProcessIsRefusedJustIfItReadsInAFolderThatStayedBehind(String url, String script, String right)
            throws Exception {
        UserProgram finder = UserProgram.ofSource("finder.Finder", """
                package finder;
                public class Finder { public static java.net.URL find(String name) { return Finder.class.getResource(name); } }
                """);
        UserProgram user = Snippets.program(finder, """
                @Knot(acceptFirstAnswer = true) static int shell(String script) throws Exception {
                    String folder = new File(%s.getPath()).getParent();
                    Process process = new ProcessBuilder("sh").start();
                    try (var in = process.outputWriter()) { in.write(script.replace("@", folder)); }
                    return process.getInputStream().read();
                }
                public static void main(String[] args) throws Exception {
                    try (Cluster cluster = Cluster.connect()) { System.out.print("" + cluster.call(() -> shell("%s"))); }
                    catch (KnotworkException e) { System.out.print("refused"); }
                }
                """.formatted(url, script));
        Files.writeString(Snippets.classes(user).resolve("open.csv"), "1");
        hide(Snippets.classes(user).resolve(".vault/rates"));

        String printed = Snippets.client(cluster, user).await().output();

        ExpectedFailure.shows(() -> assertThat(printed).isEqualTo(right));
    }

    private static void hide(Path file) throws IOException {
        Files.createDirectories(file.getParent());
        Files.writeString(file, "40");
    }

    @ParameterizedTest
    @CsvSource({"argument", "folder", "input", "parent as input"})
    void aProcessIsNotShownTheWayToAFileThatStayedBehind(String how) throws Exception {
        Command.Result result =
                cluster.knotwork("run", program.jar(), how, "tool").await();

        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains("starts a process", ".hidden.csv", "not sent");
    }
}
