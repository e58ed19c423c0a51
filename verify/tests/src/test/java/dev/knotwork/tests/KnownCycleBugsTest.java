package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static dev.knotwork.tests.WrongAnswers.showsOtherThan;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The cycles of a library's initializers that no check finds. */
class KnownCycleBugsTest extends OnSharedCluster {
    @Test
    @KnownBug("12.10")
    void aCycleThatClosesThroughAStoredObjectHasPlainJavasValues() throws Exception {
        UserProgram library = UserProgram.ofSource("org.vendor.Rates", """
                package org.vendor;
                public class Rates {
                    interface Source { int get(); }
                    static class OfA implements Source { public int get() { return A.X; } }
                    static class OfB implements Source { public int get() { return B.Y; } }
                    static final Source OF_A = new OfA(), OF_B = new OfB();
                    static int read(Source source) { return source.get(); }
                    static class A { static final int X = read(OF_B) + 10; }
                    static class B { static final int Y = read(OF_A) + 100; }
                    public static int x() { return A.X; }
                    public static int y() { return B.Y; }
                }
                """);
        UserProgram program = program(library, """
                @Knot static int x() { return org.vendor.Rates.x(); }
                @Knot static int y() { return org.vendor.Rates.y(); }
                public static void main(String[] args) { System.out.print(args.length > 0 ? y() : x() + " " + y()); }
                """);
        assertThat(cluster.knotwork("run", program.jar(), "y").await().output()).isEqualTo("110");

        showsOtherThan("110 100", cluster.knotwork("run", program.jar()));
    }
}
