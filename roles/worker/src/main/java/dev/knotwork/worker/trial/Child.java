package dev.knotwork.worker.trial;

import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.WorkMessage.Answer;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A process that runs suspects for {@link Trials}. It is a worker of its own, with a {@link Dock}. */
final class Child {
    private static final long START_NANOS = 60_000_000_000L;

    /** A frozen child is killed after twice this, which is as long as a frozen worker keeps its claims. */
    private static final long SILENCE_NANOS = 2_000_000_000L;

    final Process process;
    final Notebook notebook;
    private final Pipe pipe;
    private volatile Duration cpu = Duration.ZERO;
    private volatile long deadline = System.nanoTime() + START_NANOS;

    /** Returns once the process has connected. The files by which they meet are gone by then. */
    Child(ProcessBuilder builder, boolean oneAtATime, String guilty, Consumer<Answer> onAnswer) throws IOException {
        Path folder = Files.createTempDirectory("knotwork");
        try (ServerSocketChannel door = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
            door.bind(UnixDomainSocketAddress.of(folder.resolve(Dock.SOCKET)));
            notebook = new Notebook(folder.resolve(Dock.NOTEBOOK));
            builder.redirectOutput(Redirect.INHERIT);
            builder.redirectError(Redirect.INHERIT).environment().put(Dock.FOLDER, folder.toString());
            builder.environment().put(Dock.ONE_AT_A_TIME, String.valueOf(oneAtATime));
            builder.environment().put(Dock.GUILTY, guilty);
            process = builder.start();
            pipe = new Pipe(accept(door));
        } finally {
            for (Path file : List.of(folder.resolve(Dock.SOCKET), folder.resolve(Dock.NOTEBOOK), folder)) {
                Files.deleteIfExists(file);
            }
        }
        pipe.listen(
                message -> {
                    deadline = System.nanoTime() + SILENCE_NANOS;
                    if (message instanceof Answer answer) {
                        onAnswer.accept(answer);
                    }
                },
                () -> {});
    }

    private SocketChannel accept(ServerSocketChannel door) throws IOException {
        try (Selector selector = Selector.open()) {
            door.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
            while (selector.select(100) == 0) {
                killIfSilent();
                if (!process.isAlive()) {
                    throw new IOException("it ended at once, with status " + process.exitValue());
                }
            }
        }
        return door.accept();
    }

    /** Blocks if the child is not reading. */
    void send(Message message) {
        pipe.send(message);
    }

    /** One that is silent but uses CPU is collecting garbage, which takes long when its heap is full. */
    void killIfSilent() {
        if (System.nanoTime() - deadline > 0) {
            Duration before = cpu;
            cpu = process.info().totalCpuDuration().orElse(Duration.ZERO);
            deadline = System.nanoTime() + SILENCE_NANOS;
            if (cpu.equals(before)) {
                process.destroyForcibly();
            }
        }
    }

    /** Ends it, once it has had time to report its figures and what its calls printed. */
    void retire() {
        CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Runnable::run).execute(process::destroyForcibly);
    }
}
