package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static dev.knotwork.tests.WrongAnswers.showsOtherThan;
import static dev.knotwork.tests.WrongAnswers.showsUnder;

import org.junit.jupiter.api.Test;

/** Open bugs in which a value or static state differs between a caller and its function. */
class KnownCopyBugsTest extends OnSharedCluster {
    @Test
    @KnownBug("12.5")
    void aLibraryFindsARecordByItsIdentity() throws Exception {
        showsUnder(cluster, dir, program("""
                record Leg(int amount) {}

                @Knot static int distinct(List<Leg> legs) {
                    Set<Leg> seen = Collections.newSetFromMap(new IdentityHashMap<>());
                    seen.addAll(legs);
                    return seen.size();
                }

                public static void main(String[] args) {
                    Leg leg = new Leg(1);
                    System.out.print(distinct(List.of(leg, leg)));
                }
                """));
    }

    @Test
    @KnownBug(value = "12.10", sometimes = true)
    void everyWorkerEntersALibrarysCycleOfInitializersAlike() throws Exception {
        UserProgram library = UserProgram.ofClient("org.vendor.Rates", """
                package org.vendor;
                public class Rates {
                    public static class A { public static final int X = B.Y + 10; }
                    public static class B { public static final int Y = A.X + 100; }
                }
                """);
        UserProgram program = program(library, """
                @Knot static int leaf(int i) {
                    java.util.concurrent.locks.LockSupport.parkNanos(100_000_000);
                    return org.vendor.Rates.B.Y;
                }

                @Knot static String top() {
                    return org.vendor.Rates.A.X + " " + new TreeSet<>(Knotwork.map(IntStream.range(0, 40).boxed().toList(), i -> leaf(i)));
                }

                public static void main(String[] args) { System.out.print(top()); }
                """);

        showsOtherThan("110 [100]", cluster.knotwork("run", program.jar()));
    }

    @Test
    @KnownBug("like-refs-share-content")
    void likeRefsThatAFunctionHandsOnStayTwo() throws Exception {
        showsUnder(cluster, dir, program("""
                @Knot static Ref<int[]> zeros(int desk) { return Ref.of(new int[3]); }
                @Knot static List<Ref<int[]>> both() { return List.of(zeros(1), zeros(2)); }

                public static void main(String[] args) {
                    List<Ref<int[]>> both = both();
                    System.out.print(both.getFirst().get() == both.getLast().get());
                }
                """));
    }
}
