package dev.knotwork.cli.node;

import dev.knotwork.cli.local.Jvm;
import dev.knotwork.cli.local.Role;
import dev.knotwork.worker.Child;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** The main class of a worker's {@link Child}. */
final class WorkerChild {
    private WorkerChild() {}

    /** Starts a child of this worker, with the heap and the cores that {@code up} may have given it. */
    static List<String> command(String worker) {
        List<String> flags = new ArrayList<>(Jvm.flagsIn("child"));
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(flag -> flag.startsWith("-Xmx") || flag.startsWith("-XX:ActiveProcessorCount"))
                .forEach(flags::add);
        List<String> command = new ArrayList<>(Jvm.command(Role.WORKER, flags, WorkerChild.class.getName()));
        command.add("--name=" + worker);
        return command;
    }

    /** The first argument is only for those who look at the list of processes. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Child.run(Integer.parseInt(arguments[1]), Path.of(arguments[2]));
    }
}
