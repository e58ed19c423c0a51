package dev.knotwork.faults.workload;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A call that says where it runs, and goes on until it is released. Both pass through files in the record's folder, so
 * neither depends on the cluster under test, and the workers must be on the harness's machine.
 */
public record Quarry(World world, Call call) {
    void run() {
        try {
            Files.writeString(file("holders"), ProcessHandle.current().pid() + "\n", CREATE, APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Multitudes.showLifeUntil(world, call, this::isReleased);
    }

    /** The processes that have begun it and are still there. There are two if one was wrongly given up. */
    public List<ProcessHandle> holders() throws IOException {
        if (!Files.exists(file("holders"))) {
            return List.of();
        }
        return Files.readAllLines(file("holders")).stream()
                .flatMap(pid -> ProcessHandle.of(Long.parseLong(pid)).stream())
                .toList();
    }

    public void release() throws IOException {
        Files.writeString(file("released"), "");
    }

    public boolean isReleased() {
        return Files.exists(file("released"));
    }

    private Path file(String suffix) {
        return Path.of(world.dir(), "quarry-" + call.id() + "." + suffix);
    }
}
