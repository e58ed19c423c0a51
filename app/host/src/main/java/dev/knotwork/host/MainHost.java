package dev.knotwork.host;

import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.NodeMessage.StartMain;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** The submitted runs whose {@code main} is on this worker. Any thread may call it. */
public final class MainHost {
    /** A cluster that is being stopped as a whole does not answer. */
    private static final Duration HAND_BACK = Duration.ofSeconds(2);

    private final Supplier<List<Address>> cluster;
    private final Credentials credentials;
    private final MainJvms jvms;
    private final Set<HostedMain> running = ConcurrentHashMap.newKeySet();

    /** @param cluster gives the addresses that the worker knows at the time */
    public MainHost(Supplier<List<Address>> cluster, Credentials credentials, MainJvms jvms) {
        this.cluster = cluster;
        this.credentials = credentials;
        this.jvms = jvms;
    }

    /** Returns at once. */
    public void start(StartMain order) {
        HostedMain main = new HostedMain(order, cluster, credentials, jvms);
        running.add(main);
        Thread.ofPlatform().name("main-host").daemon().start(() -> {
            try {
                main.run();
            } finally {
                running.remove(main);
            }
        });
    }

    /** Gives them so long to end, and hands back the rest. */
    public void drain(Duration limit) throws InterruptedException {
        long deadline = System.nanoTime() + Math.max(0, limit.toNanos()) + HAND_BACK.toNanos();
        List<Thread> threads = running.stream()
                .map(main -> Thread.ofPlatform().name("main-drain").daemon().start(() -> {
                    if (!main.awaitStop(limit)) {
                        main.handBack();
                    }
                }))
                .toList();
        for (Thread thread : threads) {
            thread.join(Duration.ofNanos(deadline - System.nanoTime()));
        }
    }
}
