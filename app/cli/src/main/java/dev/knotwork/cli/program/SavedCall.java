package dev.knotwork.cli.program;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.KnotworkException;
import dev.knotwork.client.ContainedFailures;
import dev.knotwork.client.FailedCalls;
import dev.knotwork.client.Session;
import dev.knotwork.client.TopLevelCall;
import dev.knotwork.code.inputs.SavedSettings;
import dev.knotwork.code.library.Launch;
import dev.knotwork.code.load.Edition;
import dev.knotwork.code.load.Environments;
import dev.knotwork.code.load.Program;
import dev.knotwork.code.settings.Environment;
import dev.knotwork.driver.LocalCall;
import dev.knotwork.values.Key;
import dev.knotwork.values.UserText;
import dev.knotwork.values.call.ContainedCall;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Content;
import dev.knotwork.values.show.Layouts;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A call in a file, which {@code inspect} and {@code replay} take in place of typed arguments. It carries the content
 * that its arguments name, because a temporary cluster is gone by the time that the file is read.
 *
 * @param context null in the files of 0.2.0
 */
record SavedCall(
        String routine,
        byte[] arguments,
        List<Chunk> content,
        @JsonSetter(nulls = Nulls.SET) @Nullable Context context) {
    /**
     * What the bytes mean.
     *
     * @param layouts those of the arguments' classes, by name
     * @param parameters their names, if the class file had them. It is null in the files of 0.3.0 and earlier.
     */
    record Context(
            SortedMap<String, String> layouts,
            SavedSettings settings,
            @JsonSetter(nulls = Nulls.SET) @Nullable List<String> parameters) {}

    record Chunk(Key key, byte[] bytes) {}

    static final String SUFFIX = ".call";

    /** Content beyond this is left on the cluster. */
    private static final long MOST_CONTENT_BYTES = 64 << 20;

    private static final int FILES_KEPT = ContainedFailures.MOST_LISTED + 20;
    private static final int READ_SECONDS = 10;
    private static final ObjectMapper JSON =
            new ObjectMapper().setDefaultSetterInfo(JsonSetter.Value.forValueNulls(Nulls.FAIL));

    /** Says how to look into an exception, if it came from a call. The program's own error matters more than ours. */
    static void offer(Throwable thrown, Launch launch, Program program, PrintWriter err) {
        TopLevelCall failed = FailedCalls.behind(thrown);
        if (failed == null) {
            return;
        }
        try {
            Environment sent = CompletableFuture.supplyAsync(
                            () -> Environments.sentWith(failed.bundle(), program), Thread::startVirtualThread)
                    .orTimeout(READ_SECONDS, TimeUnit.SECONDS)
                    .join();
            LocalCall call = new LocalCall(program.routine(failed.routine()), failed.arguments());
            err.println("knotwork: To see the whole arguments or to debug, run: " + replayOf(launch)
                    + save(call, sent, program));
        } catch (IOException | RuntimeException e) {
            err.println("knotwork: The failed call could not be kept for `knotwork replay`: " + e);
        }
        err.flush();
    }

    private static String replayOf(Launch launch) {
        return (launch.classPath().isEmpty() ? "" : Launch.VARIABLE + "='" + launch.classPath() + "' ")
                + "knotwork replay " + launch.program() + " ";
    }

    /** @param ofTemporaryCluster the program, if the cluster will be gone, so that each call needs a file */
    static void listContained(Session session, Launch launch, @Nullable Program ofTemporaryCluster, PrintWriter err) {
        session.contained()
                .list(
                        session.chunks(),
                        (key, call) -> ofTemporaryCluster == null
                                ? replayOf(launch) + key + ContainedFailures.SUFFIX
                                : replayOf(call, launch, ofTemporaryCluster),
                        line -> err.println("knotwork: " + UserText.printable(line)));
        err.flush();
    }

    private static String replayOf(ContainedCall contained, Launch launch, Program program) {
        try {
            LocalCall call = new LocalCall(program.routine(contained.routine()), contained.arguments());
            return replayOf(launch) + save(call, Environments.now(program), program);
        } catch (IOException | RuntimeException e) {
            return "It could not be kept for `knotwork replay`: " + e;
        }
    }

    /** Writes a file that only its owner can read, and deletes the oldest ones. */
    static Path save(LocalCall call, Environment environment, Program program) throws IOException {
        ChunkStore chunks = program.values().store;
        List<Chunk> content = new ArrayList<>();
        Set<Key> seen = new HashSet<>();
        Queue<Key> open = new ArrayDeque<>(Content.namedBy(call.encoded()));
        for (long bytes = 0; !open.isEmpty() && bytes < MOST_CONTENT_BYTES; ) {
            Key key = open.remove();
            if (seen.add(key)) {
                byte[] chunk = chunks.read(key)
                        .orTimeout(READ_SECONDS, TimeUnit.SECONDS)
                        .join();
                content.add(new Chunk(key, chunk));
                open.addAll(Content.namedBy(chunk));
                bytes += chunk.length;
            }
        }
        boolean whole = seen.containsAll(open);
        SortedMap<String, String> layouts = Layouts.in(program.values(), call.arguments(), whole);
        if (!whole) {
            layouts.putAll(Layouts.met(program.values()));
        }
        Context context = new Context(
                layouts, SavedSettings.of(environment), new Edition(program).parameterNames(call.function()));
        Path folder = Files.createDirectories(Path.of(System.getProperty("user.home"), ".cache", "knotwork-calls"));
        Path file = Files.createTempFile(folder, System.currentTimeMillis() + "-", SUFFIX);
        JSON.writeValue(
                file.toFile(), new SavedCall(call.function().name(), call.encoded(), content.reversed(), context));
        try (Stream<Path> all = Files.list(folder)) {
            for (Path old : all.filter(path -> path.toString().matches(".*/\\d+-\\d+\\" + SUFFIX))
                    .sorted(Comparator.reverseOrder())
                    .skip(FILES_KEPT)
                    .toList()) {
                Files.deleteIfExists(old);
            }
        }
        return file;
    }

    /** Reads a file, and gives the cluster its content. */
    static SavedCall restore(Path file, ChunkStore chunks) throws IOException {
        SavedCall call;
        try {
            call = JSON.readValue(Files.readAllBytes(file), SavedCall.class);
        } catch (JsonProcessingException e) {
            throw new KnotworkException(file + " is not a call that Knotwork saved.", e);
        }
        for (Chunk chunk : call.content) {
            if (!Key.ofContent(chunk.bytes).equals(chunk.key)) {
                throw new KnotworkException(file + " is damaged.");
            }
            chunks.write(chunk.key, chunk.bytes).join();
        }
        return call;
    }

    /** Gives this process the call's settings. It refuses a program that would read other values from the bytes. */
    LocalCall in(Program program) {
        LocalCall call = new LocalCall(program.routine(routine), arguments);
        if (context == null) {
            Session.STANDARD_ERROR.accept("An older Knotwork saved this call, without its defaults and its classes'"
                    + " fields. Run the program again if you have changed either.");
            return call;
        }
        if (context.parameters != null) {
            requireSamePlaces(call, context.parameters, new Edition(program).parameterNames(call.function()));
        }
        context.settings.apply();
        context.layouts.forEach((name, layout) -> requireSame(name, layout.equals(Layouts.of(program.values(), name))));
        // A parameter's type argument may have changed, which a routine's name does not show.
        Layouts.in(program.values(), call.arguments(), false)
                .keySet()
                .forEach(name -> requireSame(name, context.layouts.containsKey(name)));
        return call;
    }

    /** A parameter may get a new name, but not another's place. */
    private static void requireSamePlaces(LocalCall call, List<String> then, List<String> now) {
        for (String name : then) {
            if (now.contains(name) && now.indexOf(name) != then.indexOf(name)) {
                throw new KnotworkException(
                        "The parameter " + name + " of " + call.function().label()
                                + " has moved since this call was saved, so the arguments would be misread. Use the jar that"
                                + " failed, or run the program again.");
            }
        }
    }

    private static void requireSame(String className, boolean same) {
        if (!same) {
            throw new KnotworkException("The class " + className + " has changed in the arguments since this call was"
                    + " saved, so they would be misread. Use the jar that failed, or run the program again.");
        }
    }
}
