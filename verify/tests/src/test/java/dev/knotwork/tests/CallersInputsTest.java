package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.cli.local.Jvm;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An input that outlasts its call, in static state or in a first answer, is still the caller's. */
class CallersInputsTest extends OnSharedCluster {
    @ParameterizedTest
    @ValueSource(strings = {"new File(FLAG).exists()", "has()"})
    void aLazyFieldMayNotRememberAFile(String question) throws Exception {
        UserProgram program = program("""
                static final String FLAG = "%s";

                static final class Settings {
                    private Boolean stressed;

                    Boolean stressed() {
                        if (stressed == null) stressed = %s;
                        return stressed;
                    }
                }

                static final Settings SETTINGS = new Settings();

                @Knot static boolean has() { return new File(FLAG).exists(); }

                @Knot static int price(int trade) { return SETTINGS.stressed() ? 1 : 10; }

                static int total() { int sum = 0; for (int trade : upTo(5)) sum += price(trade); return sum; }

                public static void main(String[] args) { System.out.print(total()); }
                """.formatted(dir.resolve("stressed"), question));

        Command.Result result = cluster.knotwork("run", program.jar()).await();

        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains("KnotworkException", "asks about the file " + dir.resolve("stressed"));
    }

    @Test
    void aClassThatAFirstAnswerInitializesDoesNotGetTheWorkersVariables() throws Exception {
        UserProgram program = program("""
                static class Chosen {
                    static final String SHOCK = System.getenv().getOrDefault("SHOCK", "0");

                    static int one() { return 1; }
                }

                @Knot(acceptFirstAnswer = true) static int history() { return Chosen.one(); }

                @Knot static String shock(int one) { return Chosen.SHOCK; }

                @Knot static String both() { return shock(history()); }

                public static void main(String[] args) {
                    try { System.out.print(both()); } catch (KnotworkException e) { System.out.print(e); }
                }
                """);

        assertThat(runWith("SHOCK", program)).contains("environment variable SHOCK");
    }

    @Test
    void aFirstAnswerDoesNotPassOverTheCallersSettings() throws Exception {
        UserProgram program = program("""
                @Knot(acceptFirstAnswer = true) static String scenario(int form) {
                    return switch (form) {
                        case 0 -> System.getProperty("scenario", "base");
                        case 1 -> "" + System.getenv("SCENARIO");
                        default -> System.getenv().getOrDefault("SCENARIO", "base");
                    };
                }

                public static void main(String[] args) {
                    System.setProperty("scenario", "crash");
                    for (int form = 0; form < 3; form++) {
                        try { System.out.println(scenario(form)); } catch (KnotworkException e) { System.out.println("refused"); }
                    }
                }
                """);

        assertThat(runWith("SCENARIO", program).lines()).containsExactly("refused", "refused", "refused");
    }

    /** Runs a program with a variable that the workers lack. */
    @Test
    void aFirstAnswerGetsThePropertiesThatDescribeItsWorker() throws Exception {
        UserProgram program = program("""
                @Knot(acceptFirstAnswer = true) static boolean isWhereItRuns() {
                    return System.getProperty("user.dir").equals(new File("").getAbsolutePath());
                }

                public static void main(String[] args) { System.out.print(isWhereItRuns()); }
                """);

        assertThat(cluster.run(program)).isEqualTo("true");
    }

    private static String runWith(String variable, UserProgram program) throws Exception {
        Map<String, String> environment = new HashMap<>(cluster.environment());
        environment.put(variable, "25");
        return Command.start(environment, Jvm.commandNamed("run"), program.jar())
                .await()
                .output();
    }
}
