package dev.knotwork.tests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.cli.local.Jvm;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** A running process, as a user would start it from a shell. Closing it kills it. */
public final class Command implements AutoCloseable {
    /** Under {@code bin/test --full}, tests that are too slow for a small machine run at their full size. */
    public static final boolean FULL = Boolean.getBoolean("knotwork.full");

    /** Turns a hang into a failure. It is far above what any command here needs. */
    public static final Duration LIMIT = Duration.ofMinutes(FULL ? 15 : 5);

    static final ObjectMapper JSON = new ObjectMapper();

    private final Process process;
    private final CompletableFuture<String> out;
    private final CompletableFuture<String> err;
    private final ByteArrayOutputStream outSoFar = new ByteArrayOutputStream();
    private final ByteArrayOutputStream errSoFar = new ByteArrayOutputStream();

    /** How a command ended. */
    public record Result(int status, String out, String err) {
        /** The output of a command that must have succeeded. */
        public String output() {
            assertThat(status).as("exit status, after printing%n%s%s", out, err).isZero();
            return out;
        }

        /** The last line of {@link #output}, as JSON. */
        public JsonNode json() throws IOException {
            return JSON.readTree(output().lines().toList().getLast());
        }
    }

    private Command(Process process) {
        this.process = process;
        out = readAll(process.getInputStream(), outSoFar);
        err = readAll(process.getErrorStream(), errSoFar);
    }

    /** Starts any program. It does not inherit the cluster that the tester's own shell may name. */
    public static Command start(Map<String, String> environment, Object... words) throws IOException {
        ProcessBuilder builder = new ProcessBuilder(flatten(words).toList());
        builder.environment().keySet().removeAll(List.of("KNOTWORK_CLUSTER", "KNOTWORK_CREDENTIALS"));
        builder.environment().putAll(environment);
        return new Command(builder.start());
    }

    /** Starts {@code knotwork}, from the classes under test. */
    public static Command knotwork(Map<String, String> environment, Object... arguments) throws IOException {
        List<String> words = flatten(arguments).toList();
        return words.isEmpty()
                ? start(environment, Jvm.command())
                : start(environment, Jvm.commandNamed(words.getFirst()), words.subList(1, words.size()));
    }

    /** Starts plain {@code java}, with no flags but those given and those that make it cheap on a crowded machine. */
    public static Command java(Map<String, String> environment, Object... arguments) throws IOException {
        List<String> cheap = Stream.of(System.getProperty("knotwork.cheap", "").split(" "))
                .filter(flag -> !flag.isEmpty())
                .toList();
        return start(environment, Path.of(System.getProperty("java.home"), "bin", "java"), cheap, arguments);
    }

    public Process process() {
        return process;
    }

    public String outSoFar() {
        return outSoFar.toString(StandardCharsets.UTF_8);
    }

    public String errSoFar() {
        return errSoFar.toString(StandardCharsets.UTF_8);
    }

    public Result await() throws InterruptedException {
        return await(LIMIT);
    }

    public Result await(Duration limit) throws InterruptedException {
        boolean ended = process.waitFor(limit);
        if (!ended) {
            HangReport.print();
        }
        close();
        Result result = new Result(process.waitFor(), out.join(), err.join());
        return ended ? result : fail("Still running after %s, having printed%n%s%s", limit, result.out, result.err);
    }

    @Override
    public void close() {
        // Process.destroyForcibly would also close the streams that are still being read.
        process.toHandle().destroyForcibly();
    }

    private static Stream<String> flatten(Object word) {
        return switch (word) {
            case Object[] words -> Stream.of(words).flatMap(Command::flatten);
            case List<?> words -> words.stream().flatMap(Command::flatten);
            default -> Stream.of(word.toString());
        };
    }

    private static CompletableFuture<String> readAll(InputStream stream, ByteArrayOutputStream read) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try (stream) {
                        stream.transferTo(read);
                        return read.toString(StandardCharsets.UTF_8);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                Thread.ofPlatform().daemon()::start);
    }
}
