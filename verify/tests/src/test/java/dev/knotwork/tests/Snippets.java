package dev.knotwork.tests;

import static org.awaitility.Awaitility.await;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Programs of a few lines, given as the members of a class {@code Main}. They tell a test how far they are by marks. */
final class Snippets {
    private static final String FRAME = Cases.IMPORTS + """
            import java.io.*;
            import java.nio.file.*;
            import java.util.concurrent.locks.*;

            public class Main {
                static void mark(String dir, String name) {
                    try {
                        Files.writeString(Path.of(dir, name), "x", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                }

                static void work(long millis) {
                    try {
                        Thread.sleep(millis);
                    } catch (InterruptedException e) {
                        throw new IllegalStateException(e);
                    }
                }

                static List<Integer> upTo(int count) { return IntStream.range(0, count).boxed().toList(); }

                static int sum(List<Integer> numbers) { return numbers.stream().mapToInt(n -> n).sum(); }
            """;

    private Snippets() {}

    static UserProgram program(String members) throws IOException {
        return UserProgram.ofClient("Main", FRAME + members + "}");
    }

    static UserProgram program(UserProgram library, String members) throws IOException {
        return UserProgram.using(library, "Main", FRAME + members + "}");
    }

    /** The folder from which the program's jar was made. */
    static Path classes(UserProgram program) {
        return program.jar().resolveSibling("classes");
    }

    /** Starts a program that uses a {@code Cluster}, from its folder of classes. */
    static Command client(TestCluster cluster, UserProgram program, String... flags) throws IOException {
        String classPath = classes(program) + File.pathSeparator + System.getProperty("java.class.path");
        return Command.java(cluster.environment(), List.of(flags), "-cp", classPath, "Main");
    }

    /** Lets a program go on that waits in {@code System.in.read()}. */
    static void release(Command command) throws IOException {
        command.process().getOutputStream().close();
    }

    static long marks(Path dir, String name) {
        return dir.resolve(name).toFile().length();
    }

    static void awaitMarks(Path dir, String name, int count) {
        await().atMost(Command.LIMIT).until(() -> marks(dir, name) >= count);
    }
}
