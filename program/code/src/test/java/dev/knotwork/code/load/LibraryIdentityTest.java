package dev.knotwork.code.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.Step;
import dev.knotwork.code.identity.Rerun;
import dev.knotwork.values.Key;
import java.util.List;
import java.util.Map;
import java.util.jar.JarFile;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.commons.lang3.ClassUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which edits count for a function that uses a library with reflection in it, and how that is explained. */
class LibraryIdentityTest {
    private static final String MODEL = """
            import com.google.common.collect.*;
            class Model {
                record Shock(double size) { double twice() { return size * 2; } }
                static class Data { static double seed() { return 7; } }
                static double scale(double x) { return x * 3; }
                @Knot static double curve(Shock shock) { return ImmutableList.of(shock.size()).get(0); }
                @Knot static double value(ImmutableList<Double> flows) { return scale(flows.get(0)) + curve(new Shock(1)); }
                @Knot static double plain(double x) { return x + 5; }
                public static void main(String[] args) { System.out.printf("one %s", Data.seed()); }
            }""";

    private static Sample compile(String source) {
        return Sample.compileWith(List.of(Sample.jarOf(ImmutableList.class), Sample.jarOf(ClassUtils.class)), source);
    }

    private static Map<String, List<String>> reruns(Sample after) {
        return Rerun.between(compile(MODEL).bundle(), after.bundle()).stream()
                .filter(each -> !each.causes().isEmpty())
                .collect(Collectors.toMap(each -> each.function().replaceAll("Model.|\\(.*", ""), Rerun::causes));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            "one %s"     | "two %s"              |
            return 7     | return 8              |
            x * 3        | x * 4                 | value
            x + 5        | x + 6                 | plain
            shock.size() | shock.twice()         | curve value
            size * 2     | size * 4              | curve value
            """)
    void anEditRerunsOnlyWhatItCanAffect(String before, String after, String expected) throws Exception {
        Sample edited = compile("\n" + MODEL.replace(before, after));
        List<String> functions = expected == null ? List.of() : List.of(expected.split(" "));
        assertThat(reruns(edited).keySet()).containsExactlyInAnyOrderElementsOf(functions);
        for (String name : List.of("curve", "value", "plain")) {
            assertThat(edited.routine(name)
                            .identity()
                            .equals(compile(MODEL).routine(name).identity()))
                    .as(name)
                    .isEqualTo(!functions.contains(name));
        }
    }

    private static final String FIRST_ANSWER = """
            class Model { public static void main(String[] args) { Nightly.main(args); } }
            class Nightly { public static void main(String[] args) { System.out.println("Nightly" + args[0]); String own = "Nightly"; } }
            class Client {
                interface Job extends Runnable, java.io.Serializable {}
                static void send() { Job job = () -> {}; System.out.println("label"); }
            }
            class Rates {
                @Knot(acceptFirstAnswer = true) static String load(String name) throws Exception {
                    return org.apache.commons.lang3.ClassUtils.getClass(Rates.class.getClassLoader(), name).getName();
                }
            }""";

    private static Routine firstAnswerIn(Program program) {
        return program.routine("Rates.load(Ljava/lang/String;)Ljava/lang/String;");
    }

    private static Key lastingIdentity(Sample sample) {
        return firstAnswerIn(sample.load(new Recorder())).at(Step.LASTING).identity();
    }

    @Test
    void aFirstAnswerOutlastsTheWayThatItsProgramIsStarted() {
        Sample sample = compile(FIRST_ANSWER);
        String manifest = new String(sample.files().get(JarFile.MANIFEST_NAME), UTF_8);

        assertThat(Stream.of(
                                sample.with(JarFile.MANIFEST_NAME, manifest.replace("Model", "Nightly")),
                                sample.with("META-INF/LICENSE", "Terms"),
                                compile(FIRST_ANSWER.replace("label", "title")),
                                compile(FIRST_ANSWER.replace("args[0]", "args[1]")))
                        .map(LibraryIdentityTest::lastingIdentity))
                .containsOnly(lastingIdentity(sample));
        assertThat(lastingIdentity(sample.with("META-INF/rates", "1"))).isNotEqualTo(lastingIdentity(sample));
    }

    @ParameterizedTest
    @CsvSource({"Nightly", "Client"})
    void aLibraryCannotLoadForAFirstAnswerWhatItOutlasts(String name) {
        Routine load = firstAnswerIn(onWorker(compile(FIRST_ANSWER)));

        assertThatThrownBy(() -> load.runBody(new Object[] {name})).hasMessageContaining("Write " + name + ".class");
    }

    @Test
    void theEditIsNamed() {
        assertThat(reruns(compile(MODEL.replace("x * 3", "Data.seed()"))).get("value"))
                .containsExactly(
                        "The code of Model.scale(double) changed: Model.value(ImmutableList) -> Model.scale(double)");
        assertThat(reruns(compile(MODEL).with("rates.csv", "1")))
                .containsOnlyKeys("curve", "value")
                .containsValue(List.of("A resource changed: rates.csv"));
        Sample withoutOne = Sample.compileWith(List.of(Sample.jarOf(ImmutableList.class)), MODEL);
        assertThat(reruns(withoutOne).get("curve"))
                .anyMatch(cause -> cause.startsWith("A library changed: commons-lang3"));
    }

    @Test
    void aLibraryCannotLoadByNameWhatTheIdentityLeavesOut() throws Throwable {
        Sample sample = compile("""
                class Model {
                    static class Rule {}
                    static String load(String name) throws Exception {
                        return org.apache.commons.lang3.ClassUtils.getClass(Model.class.getClassLoader(), name).getName();
                    }
                    @Knot static String blind(String name) throws Exception { return load(name); }
                    @Knot static String aware(String name) throws Exception { Object known = Rule.class; return load(name); }
                }""");
        Object[] name = {"Model$Rule"};
        Program program = onWorker(sample);
        assertThatThrownBy(() -> function(program, "blind").runBody(name)).hasMessageContaining("Write Rule.class");
        assertThat(function(program, "aware").runBody(name)).isEqualTo("Model$Rule");
        assertThat(function(onWorker(sample.with("rules.txt", "Model$Rule")), "blind")
                        .runBody(name))
                .isEqualTo("Model$Rule");
    }

    private static Program onWorker(Sample sample) {
        MemoryChunks chunks = new MemoryChunks();
        return Program.load(sample.bundle().publish(chunks), chunks, new Recorder());
    }

    private static Routine function(Program program, String name) throws ClassNotFoundException {
        Routine routine = program.routine(Routine.nameOf(Sample.method(program.loader(), name)));
        routine.identity();
        return routine;
    }
}
