package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each use of the outside in {@code cases/outside.txt}, by each kind of code that can make it. */
class OutsideTest extends OnSharedCluster {
    private static final String IMPORTS = Cases.IMPORTS + """
            import java.io.*;
            import java.lang.foreign.*;
            import java.lang.reflect.InvocationTargetException;
            import java.net.*;
            import java.nio.channels.*;
            import java.nio.file.*;
            import java.nio.file.attribute.*;
            """;

    private static final String MAIN = """
            public class Main {
                static String by(String who, String dir, int row) {
                    return switch (who) {
                        case "own" -> Own.use(dir, row);
                        case "catcher" -> { try { yield Own.use(dir, row); } catch (Throwable hidden) { yield "hidden"; } }
                        case "library" -> vendor.Library.use(dir, row);
                        case "listed" -> Listed.use(dir, row);
                        case "callee" -> ordinary("own", dir, row);
                        case "item" -> Knotwork.map(List.of(row), each -> Own.use(dir, each)).getFirst();
                        case "thread" -> CompletableFuture.supplyAsync(() -> Own.use(dir, row)).exceptionally(_ -> "hidden").join();
                        default -> initialize(row);
                    };
                }

                @Knot static String ordinary(String who, String dir, int row) { return by(who, dir, row); }

                @Knot(acceptFirstAnswer = true) static String first(String who, String dir, int row) { return by(who, dir, row); }

                public static void main(String[] args) {
                    for (String row : args[3].split(",")) {
                        String who = args[1], dir = args[2] + "/" + row;
                        int number = Integer.parseInt(row);
                        String said;
                        try {
                            said = switch (args[0]) {
                                case "ordinary" -> ordinary(who, dir, number);
                                case "first" -> first(who, dir, number);
                                default -> { try (var cluster = Cluster.connect()) { yield cluster.call(() -> by(who, dir, number)); } }
                            };
                        } catch (RuntimeException | LinkageError e) {
                            said = e.toString();
                        }
                        System.out.println("@@" + row + " " + said);
                    }
                }

                static String initialize(int row) {
                    return switch (row) { %s default -> ""; };
                }
            }
            """;

    private record Row(int number, boolean isForFirstAnswers, String words, String statements) {}

    private static List<Row> rows;
    private static UserProgram program;

    @BeforeAll
    static void compile() throws IOException {
        List<String> lines = Cases.named("outside");
        rows = IntStream.range(0, lines.size())
                .mapToObj(number -> {
                    String[] cells = lines.get(number).split(" *\\| ", 3);
                    return new Row(number, cells[0].equals("allowed"), cells[1], cells[2]);
                })
                .toList();
        UserProgram library =
                UserProgram.ofSource("vendor.Library", "package vendor;" + IMPORTS + "public " + user("Library"));
        String initializers = rows.stream()
                .map(row ->
                        "case %1$d -> { class Kept { static final String SAID = Own.use(\"/absent\", %1$d); } yield Kept.SAID; }\n"
                                .formatted(row.number))
                .collect(Collectors.joining());
        program = UserProgram.using(
                        library, "Main", IMPORTS + user("Own") + user("Listed") + MAIN.formatted(initializers))
                .withResource("META-INF/knotwork/caches", "Listed");
    }

    private static String user(String name) {
        return """
                class SELF {
                    static native int price();

                    public static String use(String folder, int row) {
                        Path dir = Path.of(folder), path = dir.resolve("rate"), other = dir.resolve("other");
                        File file = path.toFile();
                        try {
                            switch (row) { %s }
                        } catch (RuntimeException | Error e) {
                            throw e;
                        } catch (Throwable e) {
                            throw new IllegalStateException(e);
                        }
                        return "done";
                    }
                }
                """.formatted(rows.stream()
                        .map(row -> "case " + row.number + " -> { " + row.statements + " }\n")
                        .collect(Collectors.joining()))
                .replace("SELF", name);
    }

    @ParameterizedTest
    @CsvSource({"ordinary, own", "ordinary, catcher", "ordinary, library", "ordinary, item", "first, callee"})
    void anOrdinaryFunctionIsRefusedEachUse(String function, String who) throws Exception {
        check(function, who, rows, this::assertRefused);
    }

    /** Each of these refusals makes the worker load the program again, so one row stands for those with its words. */
    @ParameterizedTest
    @CsvSource({"first, initializer, in a class initializer", "first, thread, on another thread"})
    void soAreInitializersAndThreads(String function, String who, String where) throws Exception {
        check(function, who, oneOfEachKind(), (row, said) -> {
            assertRefused(row, said);
            assertThat(said).contains(where);
        });
    }

    @Test
    void soIsAClientsLambda() throws Exception {
        List<Row> some = oneOfEachKind();
        String classPath = String.join(
                ":",
                program.jar().toString(),
                System.getProperty("java.class.path").replace("target/test-classes", "target/none"));
        String output = Command.java(
                        cluster.environment(), "-cp", classPath, "Main", "lambda", "own", dir, prepare(some))
                .await()
                .output();

        checkEach(some, Cases.split(output), this::assertRefused);
    }

    @ParameterizedTest
    @CsvSource({"own", "library", "item"})
    void aFirstAnswerMayMakeEachButChangesOnlyItsTemporaryFiles(String who) throws Exception {
        check("first", who, rows, (row, said) -> {
            if (row.isForFirstAnswers) {
                assertThat(said).isEqualTo("done");
            } else {
                assertThat(said).containsPattern("changes the file|standard input");
                assertUnchanged(row);
            }
        });
    }

    @Test
    void aListedClassMayMakeEach() throws Exception {
        check("ordinary", "listed", rows, (_, said) -> assertThat(said).isEqualTo("done"));
    }

    @Test
    void theAuthorsCodeMayNotReadAThreadsId() throws Exception {
        UserProgram asking = Snippets.program("""
                @Knot static long id(int way) {
                    return way == 0 ? Thread.currentThread().threadId() : Stream.of(Thread.currentThread()).mapToLong(Thread::getId).sum();
                }

                public static void main(String[] args) {
                    for (int way : upTo(2)) {
                        try { System.out.println(id(way)); } catch (KnotworkException e) { System.out.println(e.getMessage()); }
                    }
                }
                """);

        assertThat(cluster.run(asking).lines()).hasSize(2).allMatch(line -> line.contains("the id of a thread"));
    }

    @Test
    void noFirstAnswerReadsAPipe() throws Exception {
        Path folder = Files.createDirectory(dir.resolve("0"));
        Command.start(Map.of(), "mkfifo", folder.resolve("rate")).await().output();

        assertThat(cluster.run(program, "first", "own", dir, 0)).contains("reads the pipe");
    }

    private static List<Row> oneOfEachKind() {
        return List.copyOf(rows.stream()
                .collect(Collectors.toMap(Row::words, row -> row, (first, _) -> first, LinkedHashMap::new))
                .values());
    }

    private void assertRefused(Row row, String said) {
        assertThat(said)
                .contains("KnotworkException", row.words, ".java:", "META-INF/knotwork/caches", "knotwork diff");
        assertUnchanged(row);
    }

    private void assertUnchanged(Row row) {
        Path folder = dir.resolve("" + row.number);
        assertThat(folder.toFile().list()).containsExactly("rate");
        assertThat(folder.resolve("rate")).hasContent("4.5");
    }

    private void check(String function, String who, List<Row> some, BiConsumer<Row, String> check) throws Exception {
        checkEach(some, Cases.split(cluster.run(program, function, who, dir, prepare(some))), check);
    }

    private static void checkEach(List<Row> some, Map<Integer, String> said, BiConsumer<Row, String> check) {
        SoftAssertions.assertSoftly(softly -> some.forEach(row -> softly.assertThatCode(
                        () -> check.accept(row, said.getOrDefault(row.number, "nothing")))
                .as(row.statements)
                .doesNotThrowAnyException()));
    }

    /** Gives each row its folder, and returns their numbers. */
    private String prepare(List<Row> some) throws IOException {
        for (Row row : some) {
            Files.writeString(
                    Files.createDirectory(dir.resolve("" + row.number)).resolve("rate"), "4.5");
        }
        return some.stream().map(row -> "" + row.number).collect(Collectors.joining(","));
    }
}
