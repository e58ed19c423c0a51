package dev.knotwork.worker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Wire;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.values.Key;
import dev.knotwork.values.Outcomes;
import dev.knotwork.worker.core.Frame;
import dev.knotwork.worker.core.Quarantine;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What makes a worker the child process of {@link Trials}. It takes its tasks from its parent and none from its hub,
 * and keeps a notebook in a mapped file, which outlives it however it dies.
 */
final class Dock implements Quarantine {
    static final String NOTEBOOK = "KNOTWORK_TRIAL_NOTEBOOK";
    static final String ONE_AT_A_TIME = "KNOTWORK_TRIAL_ONE_AT_A_TIME";

    private static final long RETIRE_NANOS = 15_000_000_000L;

    /** The notebook holds one of these, then the key and the label of the call that last had the slot. */
    private static final byte RUNNING = 1;

    private static final byte RETIRED = 2;
    private static final int LABEL_BYTES = 400;
    private static final int BYTES = 1 + Key.BYTES + LABEL_BYTES;

    /** The notebook of a child that has ended. */
    record Note(boolean retired, @Nullable Key key, String label) {
        byte[] verdict(int status) {
            return Outcomes.failure("A call of " + label + " halted or crashed its JVM, with exit status " + status
                    + ". It did so again when it was run alone in a process of its own.");
        }
    }

    final boolean oneAtATime = Boolean.parseBoolean(System.getenv(ONE_AT_A_TIME));

    private final ByteBuffer notebook;
    private final Map<Key, byte[]> verdicts = new ConcurrentHashMap<>();
    private final InputStream fromParent = System.in;
    private long busyAt = System.nanoTime();

    private Dock(Path file) {
        try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
            notebook = channel.map(FileChannel.MapMode.READ_WRITE, 0, BYTES);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        System.setIn(InputStream.nullInputStream());
    }

    /** Returns null unless this process is such a child. */
    static @Nullable Dock ofThisProcess() {
        String file = System.getenv(NOTEBOOK);
        return file == null ? null : new Dock(Path.of(file));
    }

    static Note read(Path file) throws IOException {
        ByteBuffer page = ByteBuffer.wrap(Arrays.copyOf(Files.readAllBytes(file), BYTES));
        byte state = page.get();
        Key key = new Key(page.getLong(), page.getLong());
        return new Note(
                state == RETIRED,
                state == RUNNING ? key : null,
                UTF_8.decode(page).toString().trim());
    }

    /** Starts taking tasks from the parent. The process ends when the parent does. */
    void listen(Consumer<WorkMessage.Tasks> onTasks) {
        Thread.ofPlatform().name("dock").daemon().start(() -> {
            try (DataInputStream pipe = new DataInputStream(fromParent)) {
                while (true) {
                    byte[] bytes = new byte[pipe.readInt()];
                    pipe.readFully(bytes);
                    switch (Wire.decode(bytes)) {
                        case KeyMessage.Failed verdict -> verdicts.put(verdict.key(), verdict.failure());
                        case WorkMessage.Tasks tasks -> onTasks.accept(tasks);
                        default -> {}
                    }
                }
            } catch (IOException parentIsGone) {
                retire();
            }
        });
    }

    @Override
    public boolean isHere() {
        return true;
    }

    /** Only a call that ran out of memory is sent on from here, and only if it did not run alone. */
    @Override
    public void send(long run, Task task) {
        Runtime.getRuntime().halt(3);
    }

    @Override
    public byte @Nullable [] verdict(Key key) {
        return verdicts.get(key);
    }

    /** Notes whose code is about to run. */
    void note(Frame frame) {
        if (oneAtATime && frame.task() == null) {
            byte[] label = Arrays.copyOf(frame.callee().label().getBytes(UTF_8), LABEL_BYTES);
            notebook.clear()
                    .put(RUNNING)
                    .putLong(frame.key().high())
                    .putLong(frame.key().low())
                    .put(label);
        }
    }

    /** Ends the process once it has had no calls for a while. */
    void retireIfIdle(int liveCalls) {
        if (liveCalls > 0) {
            busyAt = System.nanoTime();
        } else if (System.nanoTime() - busyAt > RETIRE_NANOS) {
            retire();
        }
    }

    private void retire() {
        notebook.put(0, RETIRED);
        Runtime.getRuntime().halt(0);
    }
}
