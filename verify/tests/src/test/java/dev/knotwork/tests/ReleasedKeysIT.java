package dev.knotwork.tests;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.cli.local.Jvm;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Releases have passed a wide corpus of arguments to first answers, from {@code run}, a client and Python. If this test fails, a
 * change has moved a key. Each new release adds its folder with {@code released/corpus/record}.
 */
class ReleasedKeysIT {
    private static final Path CORPUS = ReleasedFolder.FIXTURES.resolve("corpus");
    private static final Path API =
            Path.of("../../knotwork-api/target/knotwork-api-" + System.getProperty("knotwork.version") + ".jar");
    private static final String REFUSED = "refused: ";

    /** The calls whose keys cannot be known. Every other one must get its answer. */
    private static final String IN_DOUBT = "client/table-by-.*|python/(text-dateutil|any-dateutil|offset-pytz-2040"
            + "|record-with-time|zoned-(dateutil|pytz-2040)|(named-tuple-of-pairs|series-of-pairs|labelled-series-as-map))";

    @TempDir
    Path dir;

    private Path jar;

    @BeforeEach
    void copyTheProgram() throws Exception {
        jar = Files.copy(CORPUS.resolve("corpus.jar"), dir.resolve("corpus.jar"));
        for (String library : List.of("guava", "failureaccess", "commons-math3", "joda-time")) {
            Files.copy(UserProgram.library(library).jar(), dir.resolve(library + ".jar"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"c6f78b27", "6d27e7b0"})
    void everyCallGetsItsAnswerOrIsRefusedBecauseItsKeyCannotBeKnown(String release) throws Exception {
        try (ReleasedFolder folder = ReleasedFolder.open("corpus/" + release + ".zip")) {
            Map<String, String> saved = byCall(folder.printed().stream());
            Map<String, String> changed = askAll(folder.cluster());
            assertThat(changed).hasSizeGreaterThan(300);

            changed.entrySet()
                    .removeIf(call -> saved.get(call.getKey()).startsWith(REFUSED)
                            || saved.get(call.getKey()).equals(call.getValue())
                            || (call.getKey().matches(IN_DOUBT)
                                    && call.getValue().startsWith(REFUSED)));
            assertThat(changed).isEmpty();
        }
    }

    @Test
    void whereTwoReleasesHaveSavedTwoAnswersNeitherIsServed() throws Exception {
        try (ReleasedFolder folder = ReleasedFolder.open("corpus/c6f78b27-then-6d27e7b0.zip")) {
            Map<String, String> saved = byCall(folder.printed().stream());
            Map<String, String> now = byCall(
                    folder.cluster().run(new UserProgram(jar, "Corpus"), "run").lines());

            assertThat(now.get("direct/joda-date")).contains("two different ones", "drop Corpus.answer");
            assertThat(now.get("ref/joda-zoned")).contains("two different ones");
            now.forEach((call, answer) -> assertThat(answer)
                    .as(call)
                    .matches(it -> it.equals(saved.get(call))
                            || saved.get(call).startsWith(REFUSED)
                            || (call.contains("joda") && it.startsWith(REFUSED))));
        }
    }

    /** The release saved the first of these for a copy of the object. */
    @Test
    void aCallWithARefAndAnObjectFromItGetsItsAnswerOrIsRefused() throws Exception {
        try (ReleasedFolder folder = ReleasedFolder.open("handed/c6f78b27.zip")) {
            Map<String, String> saved = byCall(folder.printed().stream());
            UserProgram program = new UserProgram(ReleasedFolder.FIXTURES.resolve("handed/handed.jar"), "Handed");

            Map<String, String> now = byCall(folder.cluster().run(program).lines());

            assertThat(now.get("handed-on")).startsWith(REFUSED).contains("a copy of an object from a Ref");
            assertThat(List.of("picked", "own", "apart"))
                    .allMatch(call -> saved.get(call).equals(now.get(call)));
        }
    }

    private Map<String, String> askAll(TestCluster cluster) throws Exception {
        Map<String, String> environment = new HashMap<>(cluster.environment());
        environment.put("PYTHONPATH", "../../python");
        String withClient = String.join(File.pathSeparator, "" + jar, "" + API, "" + ClientLibraryConstantsIT.CLIENT);
        // The system's has pandas.
        String interpreter = Files.isExecutable(Path.of("/usr/bin/python3")) ? "/usr/bin/python3" : "python3";
        Command run = cluster.knotwork("run", jar, "run");
        Command client = Command.java(environment, "-cp", withClient, "Corpus", "client");
        Command python = Command.start(environment, interpreter, "-B", CORPUS.resolve("corpus.py"), jar, Jvm.command());
        return byCall(
                (run.await().output() + client.await().output() + python.await().output()).lines());
    }

    private static Map<String, String> byCall(Stream<String> lines) {
        return new TreeMap<>(lines.map(line -> line.split(" ", 2)).collect(toMap(line -> line[0], line -> line[1])));
    }
}
