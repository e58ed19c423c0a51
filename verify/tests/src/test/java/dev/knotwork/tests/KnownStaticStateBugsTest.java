package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Open bugs about what one call, or a client, leaves in static state. */
class KnownStaticStateBugsTest extends OnSharedCluster {
    @Test
    @KnownBug("provider-seen-early")
    void aCallSeesNoProviderThatOnlyAnotherCallHasRegistered() throws Exception {
        UserProgram program = program("""
                static class Desk {
                    static final int PLACE = java.security.Security.addProvider(new java.security.Provider("Desk", "1", "") {});
                }

                @Knot static boolean register() { return Desk.PLACE > 0; }

                @Knot static boolean isRegistered() { return java.security.Security.getProvider("Desk") != null; }

                public static void main(String[] args) { System.out.print(args.length > 0 ? register() : isRegistered()); }
                """);
        assertThat(cluster.run(program, "register")).isEqualTo("true");

        String printed = cluster.run(program);

        shows(() -> assertThat(printed).isEqualTo(program.plainOutput()));
    }
}
