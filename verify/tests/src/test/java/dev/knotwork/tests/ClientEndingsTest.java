package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.knotwork.cli.local.Jvm;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client whose values may be wrong or mixed does not end as if all were well. */
class ClientEndingsTest extends OnSharedCluster {
    @ParameterizedTest
    @ValueSource(strings = {"cluster.disconnect();", "System.exit(0);"})
    void aChangedRefIsAnErrorHoweverItLeaves(String leaving) throws Exception {
        UserProgram program = Snippets.program("""
                @Knot static Ref<int[]> shifts() { return Ref.of(new int[3]); }
                public static void main(String[] args) {
                    Cluster cluster = Cluster.connect();
                    cluster.call(() -> shifts()).get()[0] += 5;
                    %s
                }
                """.formatted(leaving));

        Command.Result result = Snippets.clientAlone(cluster, program).await();

        assertThat(result.err()).contains("The content of a Ref was changed");
        assertThat(result.status()).isOne();
    }

    @Test
    void aDropDuringAMapFailsIt() throws Exception {
        UserProgram program = Snippets.program("""
                @Knot(acceptFirstAnswer = true) static int dropped(int trade) { return 100; }
                public static void main(String[] args) {
                    try (Cluster cluster = Cluster.connect()) {
                        cluster.map(() -> upTo(2).iterator(), (Integer trade) -> dropped(trade), (_, value) -> {
                            System.out.println(value);
                            try { System.in.read(); } catch (IOException e) { throw new UncheckedIOException(e); }
                        });
                    }
                }
                """);
        Map<String, String> environment = new HashMap<>(cluster.environment());
        environment.put("PYTHONPATH", "../../python");
        String script = """
                import knotwork, sys
                def trades():
                    yield 0
                    print(100, flush=True)
                    sys.stdin.read()
                    yield 1
                with knotwork.Program(sys.argv[1], command=sys.argv[2:]) as model:
                    model.map("Main.dropped", trades())
                """;
        try (Command java = Snippets.clientAlone(cluster, program);
                Command python =
                        Command.start(environment, "python3", "-B", "-c", script, program.jar(), Jvm.command())) {
            await().atMost(Command.LIMIT).until(() -> (java.outSoFar() + python.outSoFar()).equals("100\n100\n"));
            cluster.knotwork("drop", "Main.dropped").await().output();

            for (Command client : new Command[] {java, python}) {
                Snippets.release(client);
                assertThat(client.await().err()).contains("during this map");
            }
        }
    }
}
