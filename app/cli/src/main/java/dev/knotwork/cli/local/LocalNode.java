package dev.knotwork.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One node of a local cluster, as {@code cluster.json} lists it.
 *
 * @param pid that of its latest process, or null if it has never been started
 * @param dir its data, and nothing else: wiping this folder is losing the node's disk
 * @param address where it listens, or null for a worker
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record LocalNode(
        String name,
        Role role,
        @Nullable Long pid,
        String dir,
        String log,
        @Nullable String address) {

    /** The node's process, if it is running. */
    public Optional<ProcessHandle> process() {
        return Optional.ofNullable(pid).flatMap(ProcessHandle::of).filter(_ -> isMarked());
    }

    /** A flag on the node's command line, by which to know its process from a later one with the same id. */
    String mark() {
        return "-Dknotwork.node=" + dir;
    }

    boolean isSameNode(LocalNode other) {
        return name.equals(other.name);
    }

    LocalNode withPid(long pid) {
        return new LocalNode(name, role, pid, dir, log, address);
    }

    /** Whether a signal has paused it, so that it will answer nothing until somebody resumes it. */
    boolean isPaused() {
        return process().isPresent() && kernelFile("status").contains("\nState:\tT");
    }

    /** A zombie's command line is empty. ProcessHandle.info would cut a long one short. */
    private boolean isMarked() {
        return kernelFile("cmdline").contains('\0' + mark() + '\0');
    }

    /** Empty if the process has gone. */
    private String kernelFile(String file) {
        try {
            return new String(Files.readAllBytes(Path.of("/proc/" + pid, file)), UTF_8);
        } catch (IOException e) {
            return "";
        }
    }
}
