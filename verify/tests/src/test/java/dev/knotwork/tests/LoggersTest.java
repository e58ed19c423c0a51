package dev.knotwork.tests;

import static dev.knotwork.tests.Snippets.program;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A logger may use files from any function, but the code that it calls back may not. */
class LoggersTest extends OnSharedCluster {
    @Test
    void aFunctionMayLogToAFileButItsMessageMayReadNone() throws Exception {
        UserProgram program = program("""
                @Knot static int price(String dir, boolean reads) throws IOException {
                    var handler = new java.util.logging.FileHandler(dir + "/log-" + reads, true);
                    var log = java.util.logging.Logger.getAnonymousLogger();
                    log.addHandler(handler);
                    try { log.info(() -> "priced " + (reads && new File(dir).exists())); } finally { handler.close(); }
                    return 7;
                }

                public static void main(String[] args) throws IOException {
                    System.out.print(price(args[0], false));
                    try { price(args[0], true); } catch (KnotworkException e) { System.out.print(e.getMessage()); }
                }
                """);

        assertThat(cluster.run(program, dir)).startsWith("7Main.price(String, boolean) asks about the file");
        assertThat(dir.resolve("log-false")).content().containsOnlyOnce("priced false");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void callsThatLogRunSideBySide(boolean isFirstAnswer) throws Exception {
        UserProgram program = program("""
                @Knot(acceptFirstAnswer = %s) static int load(String dir, int i) {
                    try {
                        var handler = new java.util.logging.FileHandler(dir + "/log" + i);
                        handler.publish(new java.util.logging.LogRecord(java.util.logging.Level.INFO, "loading"));
                        handler.close();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                    mark(dir, "begun");
                    while (Probe.marks(dir, "begun") < 3) work(10);
                    return i;
                }

                public static void main(String[] args) {
                    String dir = args[0];
                    System.out.print(sum(Knotwork.map(upTo(20), i -> load(dir, i))));
                }
                """.formatted(isFirstAnswer));

        assertThat(cluster.run(program, dir)).isEqualTo("190");
        assertThat(Snippets.marks(dir, "begun")).isEqualTo(20);
        assertThat(dir.resolve("log19")).content().contains("loading");
    }

    @ParameterizedTest
    @ValueSource(strings = {"new java.io.FileOutputStream(file)", "Files.newOutputStream(Path.of(file))"})
    void aWorkersLoggerLeavesMainsFileAlone(String opening) throws Exception {
        UserProgram library = UserProgram.ofSource("org.tinylog.Sink", """
                package org.tinylog;
                import java.nio.file.*;
                public class Sink {
                    public static void begin(String file) {
                        try (var out = %s) { out.write('#'); } catch (java.io.IOException e) { throw new IllegalStateException(e); }
                    }
                }
                """.formatted(opening));
        UserProgram program = program(library, """
                static { org.tinylog.Sink.begin("%s"); }
                @Knot static int one(String dir) { return 1; }
                public static void main(String[] args) { Probe.append(args[0], "report", 0); Probe.append(args[0], "report", one(args[0])); }
                """.formatted(dir.resolve("report")));

        assertThat(cluster.run(program, dir)).isEmpty();

        assertThat(Files.readString(dir.resolve("report"))).isEqualTo("#01");
        assertThat(dir).isDirectoryContaining("glob:**/report.worker-*");
    }
}
