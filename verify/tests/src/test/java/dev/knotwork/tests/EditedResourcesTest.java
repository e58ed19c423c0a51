package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A function never gets a class path that {@code main} has changed since it was sent. */
class EditedResourcesTest extends OnSharedCluster {
    @ParameterizedTest
    @ValueSource(ints = {1, 5})
    void aResourceThatIsNewInTheWorkingFolderIsNotTakenForAbsent(int count) throws Exception {
        UserProgram program = program("""
                @Knot static boolean has(String name) { return Main.class.getResource("/" + name) != null; }
                public static void main(String[] args) {
                    for (int i = 1; i <= %1$d; i++) { save(args[0], i + ".txt", 1); has("none.xml"); }
                    System.out.print(has("none.xml"));
                    System.out.print(has(%1$d + ".txt"));
                }
                """.formatted(count)).withClassPath("./");

        Command.Result result = cluster.knotwork(
                        "run", program.jar(), program.jar().resolveSibling(""))
                .await();
        assertThat(result.out()).isEqualTo("false");
        assertThat(result.err()).contains(count + ".txt", "since the program was sent");
    }

    @ParameterizedTest
    @ValueSource(strings = {"rate(0)", "Knotwork.map(upTo(2), i -> rate(0)).getFirst()"})
    void anEditAmongManyResourcesIsNoticedAtTheNextCall(String call) throws Exception {
        UserProgram program = program("""
                @Knot static int rate(int day) {
                    try (InputStream in = Main.class.getResourceAsStream(day + ".txt")) { return in.read(); }
                    catch (IOException e) { throw new UncheckedIOException(e); }
                }
                public static void main(String[] args) {
                    save(args[0], "warm", 1);
                    for (int round = 0; round < 3; round++) {
                        if (round == 1) work(1000);
                        if (round == 2) save(args[1], "0.txt", 2);
                        System.out.print(%s - '0');
                    }
                }
                """.formatted(call));
        Path classes = Snippets.classes(program);
        for (int day = 0; day < 3000; day++) {
            Files.writeString(classes.resolve(day + ".txt"), "1");
        }

        Command.Result result = cluster.knotwork("run", classes, dir, classes).await();
        assertThat(result.out()).isEqualTo("11");
        assertThat(result.err()).contains("0.txt", "has changed");
    }
}
