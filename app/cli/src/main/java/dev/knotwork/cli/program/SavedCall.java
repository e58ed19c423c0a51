package dev.knotwork.cli.program;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.knotwork.KnotworkException;
import dev.knotwork.client.Call;
import dev.knotwork.client.FailedCalls;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Content;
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
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * A call in a file, which {@code inspect} and {@code replay} take in place of typed arguments. It carries the content
 * that its arguments name, because a temporary cluster is gone by the time that the file is read.
 */
record SavedCall(String routine, byte[] arguments, List<Chunk> content) {
    record Chunk(Key key, byte[] bytes) {}

    static final String SUFFIX = ".call";

    /** Content beyond this is left on the cluster. */
    private static final long MOST_CONTENT_BYTES = 64 << 20;

    private static final int FILES_KEPT = 20;
    private static final int READ_SECONDS = 10;
    private static final ObjectMapper JSON = new ObjectMapper();

    /** Says how to look into an exception, if it came from a call. The program's own error matters more than ours. */
    static void offer(Throwable thrown, Path jar, ChunkStore chunks, PrintWriter err) {
        Call failed = FailedCalls.behind(thrown);
        if (failed == null) {
            return;
        }
        try {
            err.println("knotwork: To see the whole arguments or to debug, run: knotwork replay " + jar + " "
                    + save(failed, chunks));
        } catch (IOException | RuntimeException e) {
            err.println("knotwork: The failed call could not be kept for `knotwork replay`: " + e);
        }
        err.flush();
    }

    /** Writes a file that only its owner can read, and deletes the oldest ones. */
    static Path save(Call call, ChunkStore chunks) throws IOException {
        List<Chunk> content = new ArrayList<>();
        Set<Key> seen = new HashSet<>();
        Queue<Key> open = new ArrayDeque<>(Content.namedBy(call.arguments()));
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
        Path folder = Files.createDirectories(Path.of(System.getProperty("user.home"), ".cache", "knotwork-calls"));
        Path file = Files.createTempFile(folder, System.currentTimeMillis() + "-", SUFFIX);
        JSON.writeValue(file.toFile(), new SavedCall(call.routine(), call.arguments(), content.reversed()));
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
            call = JSON.reader()
                    .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
                    .readValue(Files.readAllBytes(file), SavedCall.class);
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
}
