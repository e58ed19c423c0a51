package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.classes;
import static dev.knotwork.tests.Snippets.client;
import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** A function finds nothing through a context loader that lacks the program in the calling thread. */
class NarrowContextTest extends OnSharedCluster {
    private static final String FUNCTIONS = """
            public interface Fee {}
            public record Stamp() implements Fee {}

            @Knot static long fees() { return ServiceLoader.load(Fee.class).stream().count(); }

            @Knot static boolean byContext() {
                return Thread.currentThread().getContextClassLoader().getResource("Main.class") != null;
            }

            @Knot static boolean byOwn() { return Main.class.getClassLoader().getResource("Main.class") != null; }

            static void show(Supplier<Object> call) {
                try {
                    System.out.print(call.get() + " ");
                } catch (KnotworkException e) {
                    System.out.print(e.getMessage().contains("setContextClassLoader") ? "refused " : e);
                }
            }

            static void narrow() { Thread.currentThread().setContextClassLoader(ClassLoader.getPlatformClassLoader()); }
            """;

    @Test
    void inAClient() throws Exception {
        UserProgram program = program(FUNCTIONS + """
                static void showAll(Cluster cluster) {
                    show(() -> cluster.call(() -> fees()));
                    show(() -> cluster.call(() -> byContext()));
                    show(() -> cluster.call(() -> byOwn()));
                }

                public static void main(String[] args) {
                    try (Cluster cluster = Cluster.connect()) {
                        showAll(cluster);
                        narrow();
                        showAll(cluster);
                        Thread.currentThread().setContextClassLoader(Main.class.getClassLoader());
                        showAll(cluster);
                    }
                }
                """);
        Path services = Files.createDirectories(classes(program).resolve("META-INF/services"));
        Files.writeString(services.resolve("Main$Fee"), "Main$Stamp\n");

        assertThat(client(cluster, program).await().output().strip())
                .isEqualTo("1 true true refused refused true 1 true true");
    }

    @Test
    void inMain() throws Exception {
        UserProgram program = program(FUNCTIONS + """
                public static void main(String[] args) {
                    show(() -> byContext());
                    narrow();
                    show(() -> byContext());
                    show(() -> byOwn());
                }
                """);

        assertThat(cluster.run(program).strip()).isEqualTo("true refused true");
    }
}
