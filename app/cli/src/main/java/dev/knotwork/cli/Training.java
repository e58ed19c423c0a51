package dev.knotwork.cli;

import dev.knotwork.cli.local.Ports;
import dev.knotwork.net.Credentials;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/** Plays every role in one JVM for a moment, so that the build can cache the classes that they load. */
final class Training {
    private static final int COORDINATORS = 3;

    private Training() {}

    /** Takes a folder for the data, which must also be the one that {@link Credentials#VARIABLE} names. */
    public static void main(String[] arguments) {

        Path dir = Path.of(arguments[0]);
        Credentials.create(dir);
        int first = Ports.findFree(COORDINATORS * Ports.PER_NODE);
        List<String> addresses = IntStream.range(0, COORDINATORS)
                .mapToObj(i -> Ports.HOST + ":" + (first + i * Ports.PER_NODE))
                .toList();
        String cluster = "--cluster=" + String.join(",", addresses);
        for (String address : addresses) {
            start("coordinator", cluster, "--shards=1", "--listen=" + address, "--dir=" + dir.resolve(address));
        }
        start("worker", cluster, "--slots=1");
        Main.commandLine().execute("health", cluster, "--wait=60");
        Main.main(new String[] {"stress", cluster, "--portfolios=20", "--scenarios=1", "--cost=0", "--json"});
    }

    private static void start(String... command) {
        Thread.ofPlatform().daemon().start(() -> Main.main(command));
    }
}
