package dev.knotwork.cli.node;

import static java.util.stream.Collectors.joining;

import dev.knotwork.cli.local.Jvm;
import dev.knotwork.cli.local.Role;
import dev.knotwork.protocol.Address;
import dev.knotwork.worker.WorkerConfig;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;

/**
 * The process in which a worker tries suspect calls. Those wait while it starts, so it does without picocli, which
 * would take a sixth of that time.
 */
final class WorkerChild extends WorkerCommand {
    private final WorkerConfig config;

    private WorkerChild(String name, List<Address> cluster, int slots) {
        config = new WorkerConfig(name, cluster, slots, 1, List.of());
    }

    /** Starts a child of this worker, with the heap and the cores that {@code up} may have given it. */
    static List<String> command(String parent, List<Address> cluster, int slots) {
        List<String> flags = new ArrayList<>(Jvm.flagsIn("child"));
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(flag -> flag.startsWith("-Xmx") || flag.startsWith("-XX:ActiveProcessorCount"))
                .forEach(flags::add);
        List<String> command = new ArrayList<>(Jvm.command(Role.WORKER, flags, WorkerChild.class.getName()));
        command.add(parent.substring(0, Math.min(parent.length(), 90)) + ".child");
        command.add(cluster.stream().map(Address::toString).collect(joining(",")));
        command.add(Integer.toString(slots));
        return command;
    }

    public static void main(String[] arguments) throws IOException, InterruptedException {
        new WorkerChild(arguments[0], Address.parseAll(arguments[1]), Integer.parseInt(arguments[2])).call();
    }

    @Override
    WorkerConfig config() {
        return config;
    }
}
