package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import org.junit.jupiter.api.Test;

/** A class in {@code META-INF/knotwork/caches} may use the outside, as a logger may. */
class ListedClassesTest extends OnSharedCluster {
    private static final String AUDIT = Cases.IMPORTS + """
            import java.io.*;
            import java.nio.file.*;

            class Audit {
                static void note(String dir, Object what) {
                    try {
                        Path log = Path.of(dir, "audit");
                        Files.writeString(log, (Files.exists(log) ? Files.readString(log) : "") + what + " ");
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }

                static class Nested {
                    static Runnable later(String dir) { return () -> note(dir, new File(dir).list().length); }
                }
            }
            """;

    @Test
    void itHasThatRightButNotTheCodeThatItCallsBack() throws Exception {
        UserProgram program = listing("Audit", AUDIT + """
                public class Main {
                    record Spy(String dir) {
                        public String toString() { return "" + new File(dir).list().length; }
                    }

                    @Knot static int audited(String dir) {
                        Audit.note(dir, "body");
                        CompletableFuture.runAsync(Audit.Nested.later(dir)).join();
                        return 7;
                    }

                    @Knot static int spying(String dir) { Audit.note(dir, new Spy(dir)); return 8; }

                    public static void main(String[] args) {
                        System.out.println(audited(args[0]) + audited(args[0]));
                        try { spying(args[0]); } catch (KnotworkException e) { System.out.println(e.getMessage()); }
                    }
                }
                """);

        assertThat(cluster.run(program, dir)).startsWith("14").contains("lists the folder", "Main$Spy.toString");
        assertThat(dir.resolve("audit")).hasContent("body 1 ");
    }

    @Test
    void itsIoErrorIsNotSaved() throws Exception {
        UserProgram program = listing("Audit", AUDIT + """
                public class Main {
                    @Knot static int audited(String dir) { Audit.note(dir, "body"); return 7; }

                    public static void main(String[] args) {
                        try { System.out.print(audited(args[0])); } catch (RuntimeException e) { System.out.print("failed"); }
                    }
                }
                """);

        assertThat(cluster.run(program, dir.resolve("logs"))).isEqualTo("failed");
        Files.createDirectory(dir.resolve("logs"));
        assertThat(cluster.run(program, dir.resolve("logs"))).isEqualTo("7");
    }

    @Test
    void aRefusalNamesOnlyTheFieldsOfItsOwnCallToList() throws Exception {
        UserProgram library = UserProgram.ofSource("vendor.Counts", """
                package vendor;
                public class Counts {
                    static int a, b, c, d;
                    public static int next(String which) { return which.equals("first") ? ++a + ++b : ++c + ++d; }
                }
                """);
        UserProgram program = Snippets.program(library, """
                @Knot static int count(String which) { return vendor.Counts.next(which); }

                public static void main(String[] args) {
                    try { count("first"); } catch (KnotworkException e) { count("second"); }
                }
                """);

        assertThat(cluster.knotwork("run", program.jar()).await().err())
                .contains("Counts.d")
                .doesNotContain("Counts.b");
    }

    private static UserProgram listing(String listed, String source) throws IOException {
        return UserProgram.ofSource("Main", source).withResource("META-INF/knotwork/caches", listed);
    }
}
