package dev.knotwork.cli.node;

import dev.knotwork.cli.local.Jvm;
import dev.knotwork.cli.local.Role;
import dev.knotwork.worker.Child;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The main class of a worker's {@link Child}. */
final class WorkerChild {
    /** The JVM reads more flags from these. */
    private static final List<String> VARIABLES = List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS");

    private WorkerChild() {}

    /** Starts a child of this worker, with the heap and the cores that {@code up} may have given it. */
    static List<String> command(String worker) {
        List<String> command = new ArrayList<>(List.of("env"));
        for (String variable : VARIABLES) {
            String value = System.getenv(variable);
            if (value != null) {
                command.add(Stream.of(value.split(" ", -1))
                        .filter(Jvm.LISTENS.negate())
                        .collect(Collectors.joining(" ", variable + "=", "")));
            }
        }
        if (command.size() == 1) {
            command.clear();
        }
        command.addAll(Jvm.command(Role.WORKER, Jvm.flagsIn("child"), WorkerChild.class.getName()));
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(flag -> flag.startsWith("-Xmx") || flag.startsWith("-XX:ActiveProcessorCount"))
                .forEach(flag -> Jvm.override(command, flag));
        command.removeIf(Jvm.LISTENS);
        command.add("--name=" + worker);
        return command;
    }

    /** The first argument is only for those who look at the list of processes. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Child.run(Integer.parseInt(arguments[1]), Path.of(arguments[2]));
    }
}
