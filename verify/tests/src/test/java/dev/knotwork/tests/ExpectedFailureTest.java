package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.judge;
import static dev.knotwork.tests.ExpectedFailure.shows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class ExpectedFailureTest {
    @Test
    void theReadmeListsExactlyTheBugsThatHaveMarkedTests() throws IOException {
        List<String> listed = Files.readAllLines(Path.of("../../README.md")).stream()
                .dropWhile(line -> !line.equals("## Known issues"))
                .skip(1)
                .takeWhile(line -> !line.startsWith("## "))
                .filter(line -> line.startsWith("- "))
                .map(line -> line.replaceFirst(".* \\(([\\w.-]+)\\)$", "$1"))
                .toList();
        Stream<String> marked = new ClassFileImporter()
                .importPath("target/test-classes").stream()
                        .filter(type -> !type.isEquivalentTo(Marks.class))
                        .flatMap(type -> type.getMethods().stream())
                        .flatMap(method -> method.tryGetAnnotationOfType(KnownBug.class).stream())
                        .map(KnownBug::value);

        // Other modules lack the annotation, and name the bug as they abort.
        Stream<String> elsewhere = Pattern.compile("Known bug ([\\w.-]+):")
                .matcher(Files.readString(Path.of("../sim/src/test/java/dev/knotwork/sim/KnownSimulatedBugsTest.java"))
                        + Files.readString(Path.of("../faults/src/test/java/dev/knotwork/faults/FaultsTest.java")))
                .results()
                .map(match -> match.group(1));

        assertThat(listed)
                .containsExactlyInAnyOrderElementsOf(
                        Stream.concat(marked, elsewhere).distinct().toList());
    }

    @Test
    void aBugThatShowsAbortsItsTest() {
        assertThatThrownBy(() -> judge(mark("always"), () -> shows(() -> fail("wrong answer"))))
                .isInstanceOf(TestAbortedException.class)
                .hasMessage("Known bug 1: wrong answer");
    }

    @Test
    void aBugThatDoesNotShowFailsItsTestUnlessItShowsOnlySometimes() {
        assertThatThrownBy(() -> judge(mark("always"), () -> shows(() -> {})))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("remove @KnownBug");
        assertThatCode(() -> judge(mark("sometimes"), () -> shows(() -> {}))).doesNotThrowAnyException();
    }

    @Test
    void otherTroubleDoesNotPassForTheBug() {
        assertThatThrownBy(() -> judge(mark("sometimes"), () -> fail("no cluster")))
                .isInstanceOf(AssertionError.class)
                .hasMessage("no cluster");
        assertThatThrownBy(() -> judge(mark("sometimes"), () -> shows(() -> Files.size(Path.of("missing")))))
                .isInstanceOf(IOException.class);
    }

    private static KnownBug mark(String name) throws NoSuchMethodException {
        return Marks.class.getMethod(name).getAnnotation(KnownBug.class);
    }

    interface Marks {
        @KnownBug("1")
        void always();

        @KnownBug(value = "2", sometimes = true)
        void sometimes();
    }
}
