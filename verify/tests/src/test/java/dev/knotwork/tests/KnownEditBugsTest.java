package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Open bugs in which a harmless edit replaces a first answer, or the weaving of a method shows. */
class KnownEditBugsTest extends OnSharedCluster {
    private static final String FIXING = """
            static final class Index { final String name = "SOFR"; int uses = 3; }
            static final class Indices { static final Index SOFR = new Index(); }

            @Knot(acceptFirstAnswer = true) static String fixing(Index index, String dir) throws IOException {
                return %s;
            }

            public static void main(String[] args) throws IOException {
                Indices.SOFR.uses++;
                System.out.print(fixing(Indices.SOFR, args[0]));
            }
            """;

    private static final String READ = "Files.readString(Path.of(dir, index.name))";

    @Test
    @KnownBug("edit-loses-first-answer")
    void aFirstAnswerOutlivesTheListingOfALargeArgumentsFilledCache() throws Exception {
        String source =
                FIXING.formatted(READ).replace("int uses = 3;", "int uses = 3; double[] table = new double[1 << 20];");

        showsALostAnswer(program(source), withResource(source, "META-INF/knotwork/caches", "Main$Index.uses\n"));
    }

    private static UserProgram withResource(String source, String name, String text) throws IOException {
        UserProgram program = program(source);
        try (FileSystem jar = FileSystems.newFileSystem(program.jar())) {
            Path file = jar.getPath(name);
            Files.createDirectories(file.getParent());
            Files.writeString(file, text);
        }
        return program;
    }

    private void showsALostAnswer(UserProgram before, UserProgram after) throws Exception {
        Files.writeString(dir.resolve("SOFR"), "4.25");
        assertThat(cluster.run(before, dir)).isEqualTo("4.25");
        Files.writeString(dir.resolve("SOFR"), "9.99");
        assertThat(cluster.run(before, dir)).isEqualTo("4.25");

        String printed = cluster.run(after, dir);

        shows(() -> assertThat(printed).isEqualTo("4.25"));
    }

    @Test
    @KnownBug("4.9")
    void aMethodThatIsFullOfMergesRuns() throws Exception {
        UserProgram program = program("""
                static void fill(Map<String, String> all, BinaryOperator<String> last) { %s }

                @Knot static int size() {
                    Map<String, String> all = new HashMap<>();
                    fill(all, (_, later) -> later);
                    return all.size();
                }

                public static void main(String[] args) { System.out.print(size()); }
                """.formatted("all.merge(\"a\", \"b\", last);".repeat(4000)));
        assertThat(program.plainOutput()).isEqualTo("1");

        Command.Result result = cluster.knotwork("run", program.jar()).await();

        shows(() -> assertThat(result.err()).doesNotContain("limit of 64 KB"));
        assertThat(result.output()).isEqualTo("1");
    }

    @Test
    @KnownBug("4.9")
    void aNullFromAScopedCallHasPlainJavasMessage() throws Exception {
        UserProgram program = program("""
                static final ScopedValue<String> DESK = ScopedValue.newInstance();

                static String none() { return null; }

                @Knot static String message() {
                    try {
                        return "" + ScopedValue.where(DESK, "rates").call(Main::none).length();
                    } catch (NullPointerException e) {
                        return e.getMessage();
                    }
                }

                public static void main(String[] args) { System.out.print(message()); }
                """);
        String plain = program.plainOutput();

        String printed = cluster.run(program);

        shows(() -> assertThat(printed).isEqualTo(plain));
    }
}
