package dev.knotwork.net;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage.Claim;
import dev.knotwork.protocol.KeyMessage.Saved;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.values.Key;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Two loops in one process, one of which echoes. CPU is the whole process's, so it covers both ends and the compiler.
 * Arguments: a folder of credentials, a port, and the rounds to run in order.
 */
public final class LinkBenchmark {
    private static final Key KEY = new Key(1, 2);

    private LinkBenchmark() {}

    private record Round(Message message, int inFlight, int total, long patience) {}

    private static Round round(String name) {
        return switch (name) {
            case "trips" -> new Round(new Claim(KEY), 1, 20_000, 0);
            case "batches" -> new Round(new Saved(KEY, new byte[10]), 300, 1_500_000, 0);
            case "stream" -> new Round(new Saved(KEY, new byte[10]), 20_000, 20_000_000, 0);
            case "vectors" -> new Round(new Saved(KEY, new byte[16_000]), 200, 40_000, 0);
            case "chunks" -> new Round(new Saved(KEY, new byte[256 * 1024]), 8, 400, 0);
            case "timer" -> new Round(new Claim(KEY), 1, 500, 200_000);
            default ->
                throw new IllegalArgumentException("Choose trips, batches, stream, vectors, chunks or timer: " + name);
        };
    }

    public static void main(String[] args) {
        long begun = System.nanoTime();
        Credentials credentials = Credentials.load(Path.of(args[0]));
        Address address = new Address("127.0.0.1", Integer.parseInt(args[1]));
        Caller caller = new Caller();
        try (SocketLoop echo = SocketLoop.start("echo", credentials, loop -> new Echo());
                Listener listener = Listener.open(address, credentials, Map.of(Hello.HUB, echo));
                SocketLoop loop = SocketLoop.start("caller", credentials, unused -> caller)) {
            loop.execute(() -> loop.connect(listener.address(), Node.WORKER));
            Link link = caller.opened.join();
            System.out.printf(
                    "start    %8d ms %8d ms of CPU%n", (System.nanoTime() - begun) / 1_000_000, cpu().toMillis());
            for (int i = 2; i < args.length; i++) {
                Round round = round(args[i]);
                Duration before = cpu();
                long start = System.nanoTime();
                CompletableFuture<Void> done = new CompletableFuture<>();
                loop.execute(() -> caller.begin(link, round, done));
                done.join();
                System.out.printf(
                        "%-8s %8.3f us %8.3f us of CPU for each message there and back%n",
                        args[i],
                        (System.nanoTime() - start) / 1e3 / round.total,
                        cpu().minus(before).toNanos() / 1e3 / round.total);
            }
        }
    }

    private static Duration cpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }

    private static class Echo implements Endpoint {
        @Override
        public void opened(Link link) {}

        @Override
        public void received(Link link, Message message) {
            link.send(message, 0);
        }

        @Override
        public void closed(Link link, String reason) {}

        @Override
        public long tick(long now) {
            return Long.MAX_VALUE;
        }
    }

    private static final class Caller extends Echo {
        final CompletableFuture<Link> opened = new CompletableFuture<>();
        private CompletableFuture<Void> done = new CompletableFuture<>();
        private Round round;
        private int answered;

        void begin(Link link, Round next, CompletableFuture<Void> finished) {
            round = next;
            done = finished;
            answered = 0;
            for (int i = 0; i < round.inFlight; i++) {
                link.send(round.message, round.patience);
            }
        }

        @Override
        public void opened(Link link) {
            opened.complete(link);
        }

        @Override
        public void received(Link link, Message message) {
            if (++answered == round.total) {
                done.complete(null);
            } else if (answered + round.inFlight <= round.total) {
                link.send(message, round.patience);
            }
        }

        @Override
        public void closed(Link link, String reason) {
            opened.completeExceptionally(new IllegalStateException(reason));
            done.completeExceptionally(new IllegalStateException(reason));
        }
    }
}
