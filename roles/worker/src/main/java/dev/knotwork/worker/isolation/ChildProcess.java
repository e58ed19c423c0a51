package dev.knotwork.worker.isolation;

import dev.knotwork.protocol.ChildMessage;
import dev.knotwork.protocol.ChildMessage.Preload;
import dev.knotwork.protocol.ChildMessage.Transfer;
import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.values.Key;
import dev.knotwork.values.PinnedMap;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.HeldNames;
import dev.knotwork.worker.restart.Restart;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One child process, from its start to its end, as its worker sees it. */
public final class ChildProcess {
    /** The files by which the two meet, in a folder whose name is the child's last argument. */
    public static final String SOCKET = "socket";

    public static final String LAST_CALLS = "last-calls";

    /** A worker needs this folder anyway, whereas users' functions may fill the temporary one. */
    private static final Path IN_MEMORY = Path.of("/dev/shm");

    /** The status of a process that could not be started. */
    private static final int NOT_STARTED = -1;

    /** @param lastCalls see {@link LastCallFile#read} */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Ending(int status, List<Long> lastCalls, byte[] libraries) {}

    final Pipe pipe = new Pipe();

    /** Completes once it has connected, and also if it ends first. */
    final CompletableFuture<Boolean> started = new CompletableFuture<>();

    final CompletableFuture<Ending> ended = new CompletableFuture<>();

    private static final Logger LOG = LoggerFactory.getLogger(ChildProcess.class);

    private final CompletableFuture<Process> process = new CompletableFuture<>();
    private volatile Consumer<ChildMessage> listener = _ -> {};
    private volatile long deadline = System.nanoTime() + FailureTimes.CHILD_START_NANOS;
    private Duration cpu = Duration.ZERO;
    private final ChunkStore chunks;
    private final Set<Preload> preloaded = new HashSet<>();

    /** The content that the child may know by name. The worker holds it for the child, so that it is not freed. */
    private final Set<Key> names = PinnedMap.newSet();

    /** Returns at once. A thread of its own starts the process, and then reads from it. */
    ChildProcess(List<String> command, int slots, ChunkStore chunks) {
        this.chunks = chunks;
        Restart.essential("child").start(() -> {
            try {
                ended.complete(live(command, slots));
            } catch (IOException e) {
                LOG.warn("Cannot start a child process: {}", e.toString());
                ended.complete(new Ending(NOT_STARTED, List.of(), new byte[0]));
            }
            started.complete(false);
        });
    }

    private Ending live(List<String> command, int slots) throws IOException {
        if (command.isEmpty()) {
            throw new IOException("this worker shares its JVM");
        }
        Path folder = Files.createTempDirectory(IN_MEMORY, "knotwork");
        LastCallFile lastCalls;
        SocketChannel channel;
        try (ServerSocketChannel door = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
            door.bind(UnixDomainSocketAddress.of(folder.resolve(SOCKET)));
            lastCalls = new LastCallFile(folder.resolve(LAST_CALLS), slots);
            List<String> words = new ArrayList<>(command);
            words.addAll(List.of(Integer.toString(slots), folder.toString()));
            process.complete(new ProcessBuilder(words)
                    .redirectOutput(ProcessBuilder.Redirect.INHERIT)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start());
            channel = accept(door, process.join());
        } finally {
            deleteFiles(folder);
        }
        started.complete(true);
        pipe.serve(channel, message -> {
            expectSignOfLife();
            if (message instanceof Transfer transfer) {
                hold(transfer.key());
                ParentChunks.serve(transfer, chunks, pipe);
            } else {
                listener.accept(message);
            }
        });
        kill();
        return new Ending(process.join().onExit().join().exitValue(), lastCalls.read(), lastCalls.readLibraries());
    }

    private static SocketChannel accept(ServerSocketChannel door, Process child) throws IOException {
        try (Selector selector = Selector.open()) {
            door.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
            while (selector.select(100) == 0) {
                if (!child.isAlive()) {
                    throw new IOException("it ended at once, with status " + child.exitValue());
                }
            }
        }
        return door.accept();
    }

    /** Either process may be the last to need them. */
    public static void deleteFiles(Path folder) throws IOException {
        for (Path file : List.of(folder.resolve(SOCKET), folder.resolve(LAST_CALLS), folder)) {
            Files.deleteIfExists(file);
        }
    }

    void hold(Key name) {
        if (names.add(name)) {
            HeldNames.hold(name);
        }
    }

    /** Sends those of the orders that it has not had. */
    void preload(Collection<Preload> orders) {
        orders.stream().filter(preloaded::add).forEach(pipe::send);
    }

    boolean hasPreloaded() {
        return !preloaded.isEmpty();
    }

    /** The listener runs on the thread that reads. */
    void listen(Consumer<ChildMessage> listener) {
        this.listener = listener;
    }

    /** An idle child says nothing, so its silence counts from now. */
    void expectSignOfLife() {
        if (started.isDone()) {
            deadline = System.nanoTime() + FailureTimes.CHILD_SILENCE_NANOS;
        }
    }

    /** One that is silent but uses CPU is collecting garbage, which takes long when its heap is full. */
    void killIfSilent() {
        if (System.nanoTime() - deadline > 0 && process.isDone()) {
            Duration before = cpu;
            cpu = process.join().info().totalCpuDuration().orElse(Duration.ZERO);
            deadline = System.nanoTime() + FailureTimes.CHILD_SILENCE_NANOS;
            if (cpu.equals(before)) {
                kill();
            }
        }
    }

    /** A process that is exiting already keeps its own status. */
    void kill() {
        var _ = process.thenAccept(Process::destroyForcibly);
    }
}
