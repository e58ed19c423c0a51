package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;

import org.junit.jupiter.api.Test;

/** Open bugs in which a program is not started as plain Java starts it. */
class KnownLaunchBugsTest extends OnSharedCluster {

    @Test
    @KnownBug("12.7")
    void mainGetsANetworkSettingThatItSets() throws Exception {
        WrongAnswers.showsUnder(cluster, dir, program("""
                public static void main(String[] args) {
                    System.setProperty("jdk.tls.namedGroups", "secp384r1");
                    try {
                        System.out.print(List.of(javax.net.ssl.SSLContext.getDefault().getDefaultSSLParameters().getNamedGroups()));
                    } catch (java.security.NoSuchAlgorithmException e) {
                        throw new IllegalStateException(e);
                    }
                }
                """));
    }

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
