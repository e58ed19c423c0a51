package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** No answer depends on whether another call has registered a security provider or a JDBC driver on its worker. */
class RegistrationsTest extends OnSharedCluster {
    @Test
    void onlyACallThatUsesTheRegisteringClassMaySeeItsProvider() throws Exception {
        UserProgram program = program("""
                public static class Sum extends java.security.MessageDigestSpi {
                    protected void engineUpdate(byte input) {}
                    protected void engineUpdate(byte[] input, int offset, int length) {}
                    protected byte[] engineDigest() { return new byte[3]; }
                    protected void engineReset() {}
                }

                static class Desk {
                    static { java.security.Security.addProvider(new java.security.Provider("Desk", "1", "") {{ put("MessageDigest.Sum", Sum.class.getName()); }}); }

                    static void start() {}
                }

                static class Drivers {
                    static { try { java.sql.DriverManager.registerDriver(null); } catch (Exception e) { throw new IllegalStateException(e); } }
                }

                static int length(String name) throws Exception { return java.security.MessageDigest.getInstance(name).digest().length; }

                @Knot static int registered() throws Exception { Desk.start(); return length("Sum"); }

                @Knot static int unregistered(String name) throws Exception { return length(name); }

                @Knot static boolean isThere() { return java.security.Security.getProvider("Desk") != null; }

                @Knot static long drivers() { return java.sql.DriverManager.drivers().count(); }

                static void show(Callable<Object> call) throws Exception {
                    try { System.out.print(call.call() + " "); }
                    catch (KnotworkException e) { System.out.print(e.getMessage().replaceAll(".*initializer of Main.(\\\\w+) changes them.*", "$1 ")); }
                }

                public static void main(String[] args) throws Exception {
                    show(() -> isThere());
                    show(() -> registered());
                    show(() -> isThere());
                    show(() -> unregistered("Sum"));
                    show(() -> unregistered("SHA-256"));
                    show(() -> drivers());
                }
                """);

        assertThat(cluster.run(program)).isEqualTo("Desk 3 Desk Desk 32 Drivers ");
    }
}
