package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.client;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The calls of a {@code Cluster.map} see the files that its iterator and its consumer have written by their turn. */
class StagedFilesTest extends OnSharedCluster {
    private String printed(String statement) throws Exception {
        return client(cluster, staging(statement)).await().output();
    }

    private UserProgram staging(String statement) throws Exception {
        return program("""
                static final String FILE = "%s";

                @Knot(acceptFirstAnswer = true) static String read(int day) {
                    work(day == 1 ? 500 : 0);
                    try {
                        return Files.readString(Path.of(FILE));
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }

                static int stage(int day) {
                    try {
                        Files.writeString(Path.of(FILE), "" + day);
                        return day;
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }

                public static void main(String[] args) {
                    stage(1);
                    Iterable<Integer> staged = () -> Stream.of(1, 2, 3).map(Main::stage).iterator();
                    try (Cluster cluster = Cluster.connect()) { %s; }
                }""".formatted(dir.resolve("staged"), statement));
    }

    @ParameterizedTest
    @ValueSource(strings = {"Main::read", "day -> read(day)"})
    void anIteratorMayStageEachItemInOneFile(String function) throws Exception {
        assertThat(printed("cluster.map(staged, " + function + ", (day, text) -> System.out.print(text))"))
                .isEqualTo("123");
    }

    @Test
    void aConsumerMayWriteWhatTheNextItemReads() throws Exception {
        String printed = printed(
                "cluster.map(List.of(1, 2, 3), day -> read(day), (day, text) -> { System.out.print(text); stage(day + 1); })");

        assertThat(printed).isEqualTo("123");
    }

    @Test
    void aConsumerMayMakeTheFileThatTheNextItemAsksAbout() throws Exception {
        UserProgram program = program("""
                static final String DIR = "%s";

                @Knot(acceptFirstAnswer = true) static boolean has(int i) { work(i == 0 ? 1000 : 0); return new File(DIR, "made").exists(); }

                public static void main(String[] args) {
                    try (Cluster cluster = Cluster.connect()) {
                        cluster.map(List.of(0, 1), i -> has(i), (_, has) -> { System.out.print(has); mark(DIR, "made"); });
                    }
                }""".formatted(dir));

        String printed = client(cluster, program).await().output();

        assertThat(printed).isEqualTo("falsetrue");
    }

    @Test
    void firstAnswersThatReadNoFileRunAheadOfTheirConsumer() throws Exception {
        UserProgram program = program("""
                @Knot static int awaitSecond(String dir) {
                    while (!Probe.exists(dir, "came1")) work(10);
                    return 0;
                }
                @Knot(acceptFirstAnswer = true) static int meet(String dir, int i) {
                    mark(dir, "came" + i);
                    return i + awaitSecond(dir);
                }

                public static void main(String[] args) {
                    try (Cluster cluster = Cluster.connect()) {
                        cluster.map(List.of(0, 1), i -> meet("%s", i), (_, i) -> System.out.print(i));
                    }
                }""".formatted(dir));

        assertThat(client(cluster, program).await().output()).isEqualTo("01");
    }

    @Test
    void aFirstAnswerDoesNotSeeAFileThatTheIteratorMakesLater() throws Exception {
        UserProgram program = program("""
                static final String DIR = "%s";

                @Knot(acceptFirstAnswer = true) static boolean has(String name, int i) {
                    work(i == 0 ? 500 : 0);
                    return Files.exists(Path.of(DIR, name));
                }

                public static void main(String[] args) {
                    Iterable<Integer> items = () -> Stream.of(0, 1).peek(i -> mark(DIR, "java" + i)).iterator();
                    try (Cluster cluster = Cluster.connect()) {
                        cluster.map(items, i -> has("java1", i), (_, has) -> System.out.print(has + ","));
                    }
                }""".formatted(dir));

        String java = client(cluster, program).await().output();
        String python = Snippets.python(cluster, program, """
                def items():
                    yield 0
                    open("%s", "w").close()
                    yield 1
                print(model.map("Main.has", ["python"] * 2, items()))
                """.formatted(dir.resolve("python")));

        assertThat(java + python).isEqualTo("false,true,[False, True]");
    }

    @Test
    void aPythonGeneratorMayStageEachItemInOneFile() throws Exception {
        String printed = Snippets.python(cluster, staging(""), """
                def staged():
                    for day in 1, 2, 3:
                        with open("%s", "w") as file:
                            file.write(str(day))
                        yield day
                print(*model.map("Main.read", staged()))
                """.formatted(dir.resolve("staged")));

        assertThat(printed).isEqualTo("1 2 3");
    }
}
