package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.program;
import static dev.knotwork.tests.Snippets.release;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Users who make the same calls at once, from different environments, get what each would get alone. */
class TwoEnvironmentsTest extends OnSharedCluster {
    @Test
    void callsOfTwoLocalesMakeNoCycle() throws Exception {
        UserProgram program = program("""
                @Knot static int curve(String country) {
                    String home = Locale.getDefault().getCountry();
                    work(3000);
                    return country.equals(home) ? 4 : curve(home) + 1;
                }

                public static void main(String[] args) throws IOException {
                    Locale.setDefault(Locale.of("en", args[1]));
                    mark(args[0], "ready");
                    System.in.read();
                    System.out.print(curve(args[2]));
                }
                """);
        Command london = cluster.knotwork("run", program.jar(), dir, "GB", "US");
        Command newYork = cluster.knotwork("run", program.jar(), dir, "US", "GB");
        awaitMarks(dir, "ready", 2);

        release(london);
        release(newYork);
        List<Command.Result> results = List.of(london.await(), newYork.await());

        assertThat(results).extracting(Command.Result::err).noneMatch(err -> err.contains("cycle"));
        assertThat(results).extracting(Command.Result::output).containsOnly("5");
    }

    @Test
    void aRefusalOfOneUsersPropertyDoesNotReachAnother() throws Exception {
        UserProgram program = program("""
                @Knot static String desk(String dir) {
                    mark(dir, "begun");
                    work(4000);
                    return System.getProperty("desk", "none");
                }

                public static void main(String[] args) throws IOException {
                    if (args.length > 1) System.setProperty("desk", args[1]);
                    mark(args[0], "ready");
                    System.in.read();
                    System.out.print(desk(args[0]));
                }
                """);
        Command refused = cluster.knotwork("run", program.jar(), dir, "rates");
        Command sound = cluster.knotwork("run", program.jar(), dir);
        awaitMarks(dir, "ready", 2);

        release(refused);
        awaitMarks(dir, "begun", 1);
        release(sound);
        Command.Result result = sound.await();

        assertThat(refused.await().err()).contains("KnotworkException", "property");
        assertThat(result.output()).isEqualTo("none");
    }
}
