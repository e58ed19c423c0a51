package dev.knotwork.faults.inject;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Makes a node slow for a time, but never silent. Each node leads a process group of its own. */
final class Sickness {
    private static final int BUSY_LOOPS = 15;
    private static final String ALLOWED = "Cpus_allowed_list:";

    private Sickness() {}

    /** One shell sends all the signals, since starting a process for each would take longer than the node may run. */
    static void limp(long group, Duration time) throws IOException, InterruptedException {
        String cycle = "while ((SECONDS < $1)); do kill -STOP -- -$0; sleep 0.19; kill -CONT -- -$0; sleep 0.01; done";
        Nodes.run("bash", "-c", cycle, Long.toString(group), Long.toString(time.toSeconds()));
    }

    /** Each loop has a session of its own, since Linux may share a core among sessions and not among processes. */
    static void starve(long pid, Duration time, Random random) throws IOException, InterruptedException {
        String allowed = Files.readAllLines(Path.of("/proc/" + pid, "status")).stream()
                .filter(line -> line.startsWith(ALLOWED))
                .map(line -> line.substring(ALLOWED.length()).strip())
                .findFirst()
                .orElseThrow();
        String[] named = allowed.split("[-,]", -1);
        String core = named[random.nextInt(named.length)];
        String loop = "while ((SECONDS < " + time.toSeconds() + ")); do :; done";
        List<Process> loops = new ArrayList<>();
        try {
            confine(pid, core);
            for (int i = 0; i < BUSY_LOOPS; i++) {
                loops.add(new ProcessBuilder("setsid", "taskset", "-c", core, "bash", "-c", loop).start());
            }
            Thread.sleep(time);
        } finally {
            loops.forEach(Process::destroyForcibly);
            confine(pid, allowed);
        }
    }

    /** It passes over a thread or a child that has just ended. */
    private static void confine(long pid, String cores) throws IOException, InterruptedException {
        ProcessHandle node = ProcessHandle.of(pid).orElseThrow();
        String each = "for task in /proc/$0/task/*; do taskset -pc $1 ${task##*/}; done; true";
        for (ProcessHandle process :
                Stream.concat(Stream.of(node), node.descendants()).toList()) {
            Nodes.run("bash", "-c", each, Long.toString(process.pid()), cores);
        }
    }
}
