package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Every release that had first answers ran {@code released/doors/doors.jar}. If this test fails, a change has moved a key or
 * altered an encoding. Commit 36bc172 had none.
 */
class ReleasedDoorsTest {
    private static final Path DOORS = ReleasedFolder.FIXTURES.resolve("doors");
    private static final List<String> OVER_OTHERS = List.of("withNestedDoor", "withDrawingCallee", "withTimingCallee");

    @TempDir
    Path dir;

    /** @param listed what the jar's list of caches had when the release ran it */
    @ParameterizedTest
    @CsvSource({
        "ca269c89, Doors$Index.uses",
        "17e28782, Doors$Index.uses Doors$Started",
        "02897ca5, Doors$Index.uses Doors$Started",
        "c6f78b27, Doors$Index.uses Doors$Started"
    })
    void everyAnswerIsServedWithAndWithoutNewlyListedClasses(String release, String listed) throws Exception {
        Files.copy(DOORS.resolve("feeds.jar"), dir.resolve("feeds.jar"));
        UserProgram original = listing("original.jar", listed);
        UserProgram longer = listing("longer.jar", listed + " Doors$Ticker Doors$Journal feeds.Feeds");

        try (ReleasedFolder folder = open(release)) {
            assertThat(folder.printed()).hasSize(26).noneMatch(line -> line.contains("KnotworkException"));

            // The longer list goes first, since the other leaves copies of the answers under the present keys.
            assertThat(folder.cluster().run(longer).lines()).containsExactlyElementsOf(folder.printed());
            assertThat(folder.cluster().run(original).lines()).containsExactlyElementsOf(folder.printed());
        }
    }

    /** The class path of {@code working.jar} is {@code doors.jar ./}, and the release's keys covered all the files there. */
    @Test
    void theAnswersOfAWorkingFolderAreFoundAndThenOutlastANewReport() throws Exception {
        for (String jar : List.of("doors.jar", "feeds.jar", "working.jar")) {
            Files.copy(DOORS.resolve(jar), dir.resolve(jar));
        }
        UserProgram program = new UserProgram(dir.resolve("working.jar"), "Doors");

        try (ReleasedFolder folder = open("working-c6f78b27")) {
            for (String report : List.of("report.csv", "later.csv")) {
                Files.writeString(dir.resolve(report), "1");

                assertThat(folder.cluster().run(program).lines()).containsExactlyElementsOf(folder.printed());
            }
        }
    }

    private UserProgram listing(String jar, String entries) throws Exception {
        return new UserProgram(Files.copy(DOORS.resolve("doors.jar"), dir.resolve(jar)), "Doors")
                .listing(entries.split(" "));
    }

    /** The folder counts as restored, so an operator must keep the answers that came of others, or of draws. */
    private static ReleasedFolder open(String name) throws Exception {
        ReleasedFolder folder = ReleasedFolder.open("doors/" + name + ".zip");
        List<Command> orders = new ArrayList<>();
        for (String door : name.endsWith("c6f78b27") ? OVER_OTHERS : OVER_OTHERS.subList(0, 1)) {
            orders.add(folder.cluster().knotwork("drop", "--keep", "Doors." + door));
        }
        for (Command order : orders) {
            order.await().output();
        }
        return folder;
    }
}
