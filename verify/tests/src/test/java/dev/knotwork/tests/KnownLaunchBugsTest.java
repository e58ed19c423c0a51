package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;

import org.junit.jupiter.api.Test;

/** Open bugs in which a program is not started as plain Java starts it. */
class KnownLaunchBugsTest extends OnSharedCluster {

    @Test
    @KnownBug("client-keeps-edited-resource")
    void aCallFindsAResourceThatIsNewInTheWorkingFolder() throws Exception {
        UserProgram program = program("""
                @Knot static boolean has() { return Main.class.getResource("/new.txt") != null; }
                public static void main(String[] args) { save(args[0], "new.txt", 1); System.out.print(has()); }
                """).withClassPath("./");

        WrongAnswers.showsOtherThan(
                "true", cluster.knotwork("run", program.jar(), program.jar().resolveSibling("")));
    }
}
