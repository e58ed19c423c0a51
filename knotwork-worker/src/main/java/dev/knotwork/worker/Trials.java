package dev.knotwork.worker;

import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Wire;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.values.Key;
import dev.knotwork.worker.core.Quarantine;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tries suspect calls in a child process, so that one which kills its JVM does not go on to kill every worker.
 *
 * <p>The child is a worker of its own (see {@link Dock}), and a suspect is lent to it as to a thief. If it dies, the
 * next child runs one call at a time and writes down which. Only a call that this child dies in is found guilty.
 */
final class Trials implements Quarantine {
    private static final Logger LOG = LoggerFactory.getLogger(Trials.class);

    /** More are dropped. Like any loan, they are claimed back and come here again. */
    private static final int MOST_QUEUED = 100_000;

    /** A kill from outside says little about the call, unless it keeps happening, as it does for want of memory. */
    private static final int KILLS_FOR_GUILT = 10;

    private static final List<Integer> KILLED = List.of(128 + 9, 128 + 15);

    private final List<String> command;
    private final BlockingQueue<Message> queue = new LinkedBlockingQueue<>(MOST_QUEUED);
    private final Map<Key, byte[]> verdicts = remembered();
    private final Map<Key, Integer> kills = remembered();

    Trials(List<String> command) {
        this.command = command;
        Thread.ofPlatform().name("trials").daemon().start(this::serve);
    }

    private static <V> Map<Key, V> remembered() {
        return Caffeine.newBuilder()
                .maximumSize(10_000)
                .expireAfterWrite(Duration.ofMinutes(10))
                .<Key, V>build()
                .asMap();
    }

    @Override
    public boolean isHere() {
        return false;
    }

    @Override
    public void send(long run, Task task) {
        queue.offer(new WorkMessage.Tasks(run, List.of(task)));
    }

    @Override
    public byte @Nullable [] verdict(Key key) {
        return verdicts.get(key);
    }

    private void serve() {
        boolean oneAtATime = false;
        while (true) {
            try {
                oneAtATime = hold(queue.take(), oneAtATime);
            } catch (IOException e) {
                LOG.warn("Cannot start a process to try suspect calls in: {}", e.toString());
            } catch (InterruptedException e) {
                return;
            }
        }
    }

    /** Starts a child and feeds it until it ends. Returns whether it died. */
    private boolean hold(Message first, boolean oneAtATime) throws IOException, InterruptedException {
        Path notebook = Files.createTempFile("knotwork-trial", "");
        try {
            ProcessBuilder builder = new ProcessBuilder(command).redirectOutput(Redirect.INHERIT);
            builder.redirectError(Redirect.INHERIT).environment().put(Dock.NOTEBOOK, notebook.toString());
            builder.environment().put(Dock.ONE_AT_A_TIME, String.valueOf(oneAtATime));
            Process child = builder.start();
            feed(child, first);
            int status = child.waitFor();
            Dock.Note note = Dock.read(notebook);
            if (note.retired()) {
                return false;
            }
            LOG.warn("The process that tries suspect calls ended with status {}", status);
            if (note.key() != null
                    && (!KILLED.contains(status) || kills.merge(note.key(), 1, Integer::sum) >= KILLS_FOR_GUILT)) {
                verdicts.put(note.key(), note.verdict(status));
            }
            return true;
        } finally {
            Files.deleteIfExists(notebook);
        }
    }

    private void feed(Process child, Message first) throws InterruptedException {
        try (DataOutputStream pipe = new DataOutputStream(child.getOutputStream())) {
            for (Map.Entry<Key, byte[]> verdict : verdicts.entrySet()) {
                write(pipe, new KeyMessage.Failed(verdict.getKey(), verdict.getValue()));
            }
            for (Message next = first; child.isAlive(); next = queue.poll(50, TimeUnit.MILLISECONDS)) {
                if (next != null) {
                    write(pipe, next);
                }
            }
        } catch (IOException childIsGone) {
            LOG.debug("The pipe to the child closed", childIsGone);
        }
    }

    private static void write(DataOutputStream pipe, Message message) throws IOException {
        byte[] bytes = Wire.encode(message);
        pipe.writeInt(bytes.length);
        pipe.write(bytes);
        pipe.flush();
    }
}
