package dev.knotwork.crowd;

import dev.knotwork.net.Credentials;
import dev.knotwork.net.SocketLoop;
import dev.knotwork.protocol.Address;
import dev.knotwork.worker.Worker;
import dev.knotwork.worker.WorkerConfig;
import java.util.List;

/**
 * {@code Crowd ADDRESSES NAME COUNT} runs so many one-slot workers until it is killed. Each has its own link, threads,
 * caches and copy of the users' classes. They share only a heap and the compiled code of Knotwork itself, which is what
 * lets 800 fit on one machine.
 */
public final class Crowd {
    private Crowd() {}

    public static void main(String[] args) throws InterruptedException {
        List<Address> cluster = Address.parseAll(args[0]);
        Credentials credentials = Credentials.find();
        for (int i = 1; i <= Integer.parseInt(args[2]); i++) {
            WorkerConfig config = new WorkerConfig(args[1] + "-" + i, cluster, 1, 1, false, List.of());
            SocketLoop.start("worker", credentials, loop -> new Worker(loop, config, null));
        }
        Thread.currentThread().join();
    }
}
