package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** A digest in a thread-local may be used freely, as long as no input has to pass between a caller and its callee. */
class ThreadDigestsTest extends OnSharedCluster {
    @Test
    void inputIsNotLostBetweenCalls() throws Exception {
        UserProgram program = program("""
                static final ThreadLocal<java.security.MessageDigest> DIGEST = ThreadLocal.withInitial(() -> {
                    try {
                        return java.security.MessageDigest.getInstance("SHA-256");
                    } catch (java.security.NoSuchAlgorithmException e) {
                        throw new IllegalStateException(e);
                    }
                });

                @Knot static int hash() { return DIGEST.get().digest()[0]; }

                @Knot static int one() { return 1; }

                @Knot static int feed() { DIGEST.get().update((byte) 1); return 0; }

                @Knot static int fail() { DIGEST.get().update((byte) 1); throw new ArithmeticException(); }

                static final ThreadLocal<java.security.MessageDigest> SALTED = ThreadLocal.withInitial(() -> {
                    try {
                        var digest = java.security.MessageDigest.getInstance("SHA-256");
                        digest.update((byte) 1);
                        return digest;
                    } catch (java.security.NoSuchAlgorithmException e) {
                        throw new IllegalStateException(e);
                    }
                });

                @Knot static int salted(boolean clones) {
                    try { return (clones ? (java.security.MessageDigest) SALTED.get().clone() : SALTED.get()).digest()[0]; }
                    catch (CloneNotSupportedException e) { throw new IllegalStateException(e); }
                }

                @Knot static int parent(boolean shares) {
                    DIGEST.get().update((byte) 1);
                    return (shares ? hash() : one()) + DIGEST.get().digest()[0];
                }

                static void show(java.util.function.IntSupplier call) {
                    try { System.out.println(call.getAsInt()); } catch (KnotworkException e) { System.out.println(e); }
                }

                public static void main(String[] args) {
                    DIGEST.get().update((byte) 1);
                    show(() -> one());
                    show(() -> hash());
                    show(() -> DIGEST.get().digest()[0] + hash());
                    show(() -> parent(false));
                    show(() -> parent(true));
                    show(() -> feed());
                    show(() -> fail());
                    show(() -> salted(true));
                    show(() -> salted(false));
                }
                """);

        assertThat(cluster.run(program).lines())
                .satisfiesExactly(
                        line -> assertThat(line).isEqualTo("1"),
                        line -> assertThat(line).contains("its caller has input", "Main.DIGEST"),
                        line -> assertThat(line).isEqualTo("46"),
                        line -> assertThat(line).isEqualTo("76"),
                        line -> assertThat(line).contains("its caller has input"),
                        line -> assertThat(line).contains("leaves input"),
                        line -> assertThat(line).contains("ArithmeticException and leaves input"),
                        line -> assertThat(line).isEqualTo("75"),
                        line -> assertThat(line).contains("changes the static state in Main.SALTED"));
    }
}
