package dev.knotwork.worker.trial;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.NodeMessage;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.Uplink;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.values.Key;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.Quarantine;
import dev.knotwork.worker.core.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * What makes a worker the {@link Child} of another. It takes its tasks from its parent and none from its hub, and ends
 * when its parent does.
 */
public final class Dock implements Quarantine {
    /** The variable that names the folder of the two files below. */
    static final String FOLDER = "KNOTWORK_TRIAL_FOLDER";

    static final String SOCKET = "socket";
    static final String NOTEBOOK = "notebook";
    static final String ONE_AT_A_TIME = "KNOTWORK_TRIAL_ONE_AT_A_TIME";

    /** The marks of the functions that have a guilty call, separated by spaces. */
    static final String GUILTY = "KNOTWORK_TRIAL_GUILTY";

    /** The hub that its parent uses. */
    static final String HUB = "KNOTWORK_TRIAL_HUB";

    public final boolean oneAtATime = Boolean.parseBoolean(System.getenv(ONE_AT_A_TIME));

    private final Reprieve reprieve = new Reprieve(System.getenv().getOrDefault(GUILTY, ""));

    private final Notebook notebook;
    private final Pipe parent;
    private final Map<Key, byte[]> verdicts = new ConcurrentHashMap<>();

    /** Tasks wait here until the hub has named their run. */
    private final Queue<WorkMessage.Tasks> arrived = new ConcurrentLinkedQueue<>();

    private Dock(Path folder, BiConsumer<Key, byte[]> onFindings, Runnable onArrival) throws IOException {
        // If the machine runs out of memory, the kernel is to kill this process and not its parent.
        Files.writeString(Path.of("/proc/self/oom_score_adj"), "1000");
        notebook = new Notebook(folder.resolve(NOTEBOOK));
        parent = new Pipe(SocketChannel.open(UnixDomainSocketAddress.of(folder.resolve(SOCKET))));
        parent.listen(
                message -> {
                    switch (message) {
                        case KeyMessage.Failed verdict -> verdicts.put(verdict.key(), verdict.failure());
                        case KeyMessage.Saved findings -> onFindings.accept(findings.key(), findings.value());
                        case WorkMessage.Tasks tasks -> arrived.add(tasks);
                        default -> {}
                    }
                    onArrival.run();
                },
                () -> Runtime.getRuntime().halt(0));
    }

    /** What starts a child beside the worker that has this uplink. */
    public static ProcessBuilder command(List<String> command, Uplink uplink) {
        ProcessBuilder builder = new ProcessBuilder(command);
        uplink.lastHub().ifPresent(hub -> builder.environment().put(HUB, hub.toString()));
        return builder;
    }

    /**
     * Returns null unless this process is such a child.
     *
     * @param onFindings takes a bundle's key, and what the parent has found out about its functions
     */
    public static @Nullable Dock ofThisProcess(Uplink uplink, BiConsumer<Key, byte[]> onFindings, Runnable onArrival) {
        Optional.ofNullable(System.getenv(HUB)).map(Address::parse).ifPresent(uplink::startAt);
        String folder = System.getenv(FOLDER);
        try {
            return folder == null ? null : new Dock(Path.of(folder), onFindings, onArrival);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Stands for a task in the notebook, since a client's lambda has no key. */
    static Key keyOf(long trial) {
        return new Key(0, trial);
    }

    public void handOver(Scheduler scheduler) {
        arrived.removeIf(scheduler::adopt);
        reprieve.tick();
    }

    public void showSignOfLife() {
        parent.send(new NodeMessage.Polled(0));
    }

    @Override
    public void run(Attempt frame) {
        throw new IllegalStateException("A child runs its suspects itself");
    }

    @Override
    public boolean holdsBack(Attempt body) {
        return reprieve.holds(body);
    }

    @Override
    public boolean isHere() {
        return true;
    }

    @Override
    public void answer(WorkMessage.Answer answer) {
        parent.send(answer);
    }

    @Override
    public byte @Nullable [] verdict(Key key) {
        return verdicts.get(key);
    }

    /** Notes whose code is about to run. */
    public void note(Attempt frame) {
        if (!oneAtATime) {
            return;
        }
        reprieve.somethingRan();
        Task task = frame.task();
        if (task == null) {
            notebook.write(frame.key(), frame, frame.callee().label());
        } else if (task.ticket() != null) {
            notebook.write(keyOf(task.ticket().job()), frame, task.routine());
        }
    }
}
