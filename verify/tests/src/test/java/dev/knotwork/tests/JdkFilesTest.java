package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The JDK looks in its own folder for files that are seldom there. */
class JdkFilesTest extends OnSharedCluster {
    @Test
    void theDefaultTrustStoreLoads() throws Exception {
        UserProgram program = program("""
                static int managers() throws Exception {
                    var factory = javax.net.ssl.TrustManagerFactory.getInstance("PKIX");
                    factory.init((java.security.KeyStore) null);
                    return factory.getTrustManagers().length;
                }

                @Knot static int plain() throws Exception { return managers(); }

                @Knot(acceptFirstAnswer = true) static int first() throws Exception { return managers(); }

                public static void main(String[] args) throws Exception { System.out.print(first() + " " + plain()); }
                """);

        assertThat(cluster.run(program)).isEqualTo("1 1");
    }
}
