package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code map} whose first item is stopped at a change keeps its other calls side by side, however long they take. */
class StoppedMapsTest {
    @SuppressWarnings("NullAway.Init")
    private static TestCluster cluster;

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.start("--coordinators=1", "--workers=1", "--slots=8");
    }

    @AfterAll
    static void stop() throws IOException {
        cluster.close();
    }

    /** The last lambda is held until the map has given up on it once. Item 1 then needs it to run. */
    @ParameterizedTest
    @ValueSource(strings = {"main", "function"})
    void anItemThatWasLateIsTriedAgainWhileAnEarlierOneWaits(String place, @TempDir Path dir) throws Exception {
        assertThat(run(place, dir, """
                        @Knot static boolean value(String dir, int item) {
                            if (item == 2) mark(dir, "last");
                            return item != 1 || comes(dir, "last");
                        }
                        static List<Boolean> book(String dir) {
                            List<Boolean> values = new ArrayList<>();
                            Knotwork.map(upTo(3), i -> {
                                while (i == 2 && values.isEmpty()) unforeseeable(0);
                                return values.add(value(dir, unforeseeable(i)));
                            });
                            return values;
                        }
                        """)).isEqualTo("[true, true, true]");
    }

    /** The calls of items 1 to 3 end only once the first item has run in its turn, which is after the map has given up. */
    @ParameterizedTest
    @ValueSource(strings = {"main", "function"})
    void theCallsOfItemsThatAreGivenUpGoOn(String place, @TempDir Path dir) throws Exception {
        assertThat(run(place, dir, """
                        @Knot static boolean value(String dir, int item) {
                            if (item == 0) return comes(dir, "1") && comes(dir, "2") && comes(dir, "3");
                            mark(dir, "" + item);
                            return comes(dir, "in turn");
                        }
                        @Knot static boolean inTurn(String dir) {
                            work(2000); // A call that was withdrawn has stopped by then.
                            mark(dir, "in turn");
                            return true;
                        }
                        static List<Boolean> book(String dir) {
                            List<Boolean> values = new ArrayList<>();
                            Knotwork.map(upTo(4), i -> values.add(value(dir, unforeseeable(i))) && inTurn(dir));
                            return values;
                        }
                        """)).isEqualTo("[true, true, true, true]");
        assertThat(new long[] {Snippets.marks(dir, "1"), Snippets.marks(dir, "2"), Snippets.marks(dir, "3")})
                .containsOnly(1);
    }

    /** Each lambda makes its change first, so only looking ahead can start the last call while the first one waits. */
    @ParameterizedTest
    @ValueSource(strings = {"main", "function"})
    void itemsThatRunInOrderLookAheadFromTheFirst(String place, @TempDir Path dir) throws Exception {
        assertThat(run(place, dir, """
                        @Knot static boolean value(String dir, int item) {
                            if (item == 2) mark(dir, "last");
                            return item != 0 || comes(dir, "last");
                        }
                        static List<Boolean> book(String dir) {
                            int[] next = {0};
                            return Knotwork.map(upTo(3), i -> value(dir, next[0]++) == true);
                        }
                        """)).isEqualTo("[true, true, true]");
    }

    /** The first trial's calls never end, and take every slot. The second's must all be under way together. */
    @ParameterizedTest
    @ValueSource(strings = {"main", "function"})
    void callsFromStaleValuesGiveTheirSlotsBack(String place, @TempDir Path dir) throws Exception {
        assertThat(run(place, dir, """
                        @Knot static boolean value(String dir, int item, int step) {
                            while (step == 0) work(20);
                            if (item == 11) mark(dir, "last");
                            return item != 2 || comes(dir, "last");
                        }
                        static List<Boolean> book(String dir) {
                            int[] step = {0};
                            return Knotwork.map(upTo(12), i -> {
                                if (i == 0) step[0] = 1;
                                return value(dir, unforeseeable(i), step[0]) == true;
                            });
                        }
                        """)).doesNotContain("false");
    }

    private static String run(String place, Path dir, String members) throws Exception {
        UserProgram program = Snippets.program(members + """
                static boolean comes(String dir, String name) {
                    for (long began = probe.Probe.nanoTime(); !probe.Probe.exists(dir, name); work(10)) {
                        if (probe.Probe.nanoTime() - began > 60_000_000_000L) return false;
                    }
                    return true;
                }
                static int unforeseeable(int item) {
                    StringBuilder text = new StringBuilder();
                    for (int i = 0; i < 2_000_000; i++) text.append(i % 2).setLength(item);
                    return text.length();
                }
                @Knot static List<Boolean> inFunction(String dir) { return book(dir); }
                public static void main(String[] args) {
                    System.out.print(args[0].equals("main") ? book(args[1]) : inFunction(args[1]));
                }
                """);
        return cluster.run(program, place, dir);
    }
}
