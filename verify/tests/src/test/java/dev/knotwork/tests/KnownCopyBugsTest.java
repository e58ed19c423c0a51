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
    @KnownBug("memo-filled-late")
    void aClientsMemoizedSupplierKeepsWhatACallFirstComputed() throws Exception {
        UserProgram program = program(UserProgram.library("guava"), """
                static class Terms { static final int[] SPREAD = {20}; }
                static final Supplier<Integer> OPENING = com.google.common.base.Suppliers.memoize(() -> Terms.SPREAD[0]);
                static void widen(int[] spread) { spread[0] = 75; }

                @Knot static int offer() { return OPENING.get(); }

                public static void main(String[] args) {
                    try (Cluster cluster = Cluster.connect()) {
                        cluster.call(() -> offer());
                        widen(Terms.SPREAD);
                        System.out.print(OPENING.get());
                    }
                }
                """);

        showsOtherThan("20", Snippets.client(cluster, program));
    }

    @Test
    @KnownBug("lombok-lazy-getter")
    void aFunctionMayCallAGetterThatLombokMakesLazy() throws Exception {
        UserProgram program = program("""
                static final class Curve {
                    private final AtomicReference<Object> peak = new AtomicReference<>();

                    Double peak() {
                        synchronized (peak) {
                            if (peak.get() == null) peak.set(3.5);
                        }
                        return (Double) peak.get();
                    }
                }

                @Knot static double peak(Curve curve) { return curve.peak(); }

                public static void main(String[] args) {
                    try {
                        System.out.print(peak(new Curve()));
                    } catch (KnotworkException e) {
                        System.out.print("refused");
                    }
                }
                """);

        showsOtherThan("3.5", cluster.knotwork("run", program.jar()));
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
