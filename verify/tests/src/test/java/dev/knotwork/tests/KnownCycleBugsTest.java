package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static dev.knotwork.tests.WrongAnswers.showsOtherThan;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The cycles of a library's initializers that are hard to find. */
class KnownCycleBugsTest extends OnSharedCluster {
    @Test
    @KnownBug("12.10")
    void aCycleThatClosesThroughReflectionHasPlainJavasValues() throws Exception {
        UserProgram program = cycle("byName(B.class, \"Y\")", "byName(A.class, \"X\")");
        assertThat(cluster.knotwork("run", program.jar(), "y").await().output()).isEqualTo("110");

        showsOtherThan("110 100", cluster.knotwork("run", program.jar()));
    }

    @Test
    void oneThatClosesThroughAStoredObjectIsRefused() throws Exception {
        UserProgram program = cycle("read(OF_B)", "read(OF_A)");
        var _ = cluster.knotwork("run", program.jar(), "y").await();
        Command.Result result = cluster.knotwork("run", program.jar()).await();

        assertThat(result.out()).isEmpty();
        assertThat(result.err()).contains("org.vendor.Rates$");
    }

    /** With an argument, it enters the library's cycle at the other end. */
    private UserProgram cycle(String y, String x) throws Exception {
        UserProgram library = UserProgram.ofSource("org.vendor.Rates", """
                package org.vendor;
                public class Rates {
                    interface Source { int get(); }
                    static class OfA implements Source { public int get() { return A.X; } }
                    static class OfB implements Source { public int get() { return B.Y; } }
                    static final Source OF_A = new OfA(), OF_B = new OfB();
                    static int read(Source source) { return source.get(); }
                    static int byName(Class<?> type, String field) {
                        try { return type.getDeclaredField(field).getInt(null); } catch (Exception e) { throw new Error(e); }
                    }
                    static class A { static final int X = %s + 10; }
                    static class B { static final int Y = %s + 100; }
                    public static int x() { return A.X; }
                    public static int y() { return B.Y; }
                }
                """.formatted(y, x));
        return program(library, """
                @Knot static int x() { return org.vendor.Rates.x(); }
                @Knot static int y() { return org.vendor.Rates.y(); }
                public static void main(String[] args) { System.out.print(args.length > 0 ? y() : x() + " " + y()); }
                """);
    }
}
