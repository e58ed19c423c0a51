package dev.knotwork.faults.workload;

import dev.knotwork.faults.record.Processes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A call that says where it runs, and goes on until it is released. Neither depends on the cluster under test, so
 * the workers must be on the harness's machine.
 * Its id is that of a process, whose end releases it.
 */
public record Quarry(World world, Call call) {
    /** The process waits for input, so it ends with this one at the latest. */
    public static Quarry create(World world, Call.Kind kind) throws IOException {
        return new Quarry(
                world, new Call(kind, new ProcessBuilder("cat").start().pid()));
    }

    void run() {
        world.recorder().append(fileName(), Processes.own() + "\n");
        Multitudes.showLifeUntil(world, call, this::isReleased);
    }

    /** The processes that have begun it and are still there. There are two if one was wrongly given up. */
    public List<ProcessHandle> holders() throws IOException {
        if (!Files.exists(file())) {
            return List.of();
        }
        return Files.readAllLines(file()).stream()
                .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)).stream())
                .toList();
    }

    public void release() {
        ProcessHandle.of(call.id()).ifPresent(ProcessHandle::destroy);
    }

    public boolean isReleased() {
        return Processes.hasEnded(call.id());
    }

    private Path file() {
        return Path.of(world.dir(), fileName());
    }

    private String fileName() {
        return "quarry-" + call.id() + ".holders";
    }
}
