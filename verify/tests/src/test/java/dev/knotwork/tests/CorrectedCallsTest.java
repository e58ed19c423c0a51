package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.awaitMarks;
import static dev.knotwork.tests.Snippets.client;
import static dev.knotwork.tests.Snippets.program;
import static dev.knotwork.tests.Snippets.release;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Calls that ask what only their caller can confirm are otherwise like any others. */
class CorrectedCallsTest extends OnSharedCluster {
    @Test
    void theItemsOfAMapAreCorrectedSideBySide() throws Exception {
        UserProgram program = program("""
                @Knot static boolean meets(int i) {
                    if (!Thread.currentThread().getName().equals("pricer")) return false;
                    mark("DIR", "in" + i);
                    File other = new File("DIR", "in" + (1 - i));
                    for (int tries = 0; tries < 600 && !other.exists(); tries++) work(50);
                    return other.exists();
                }

                public static void main(String[] args) throws Exception {
                    Thread.currentThread().setName("pricer");
                    try (Cluster cluster = Cluster.connect()) {
                        System.out.print(cluster.map(upTo(2), i -> meets(i)));
                    }
                }
                """.replace("DIR", dir.toString()));

        assertThat(client(cluster, program).await().output()).isEqualTo("[true, true]");
    }

    @Test
    void aClientStillGivesUpAnUploadAfterACorrection() throws Exception {
        UserProgram program = program("""
                @Knot static String name() { return Thread.currentThread().getName(); }

                @Knot static int size(Ref<long[]> rows) { return rows.get().length; }

                static int ask(Cluster cluster, int rows) {
                    Ref<long[]> ref = Ref.of(new Random().longs(rows).toArray());
                    return cluster.call(() -> size(ref));
                }

                public static void main(String[] args) throws Exception {
                    Thread.currentThread().setName("pricer");
                    Cluster cluster = Cluster.connect();
                    System.out.println(cluster.call(() -> name()));
                    ask(cluster, 20_000);
                    Thread.sleep(1500);
                    ask(cluster, 1); // That renews the salts, so the next call gets as far as its upload.
                    mark("DIR", "ready");
                    System.in.read();
                    try { ask(cluster, 20_000); } catch (KnotworkException e) { System.out.println(e.getMessage()); }
                    System.exit(0);
                }
                """.replace("DIR", dir.toString()));

        try (TestCluster own = TestCluster.start("--coordinators=1", "--workers=1", "--slots=1");
                Command client = client(own, program)) {
            awaitMarks(dir, "ready", 1);
            own.killAll();
            release(client);

            assertThat(client.await().output()).startsWith("pricer").contains("accepted");
        }
    }

    @Test
    void aResultFollowsThousandsOfFiles() throws Exception {
        UserProgram program = program("""
                @Knot static long overrides(String dir) {
                    return upTo(5000).stream().filter(i -> new File(dir, "override" + i).exists()).count();
                }

                public static void main(String[] args) {
                    System.out.print(overrides(args[0]));
                    mark(args[0], "override4321");
                    System.out.print(overrides(args[0]));
                }
                """);

        assertThat(cluster.run(program, dir)).isEqualTo("01");
    }
}
