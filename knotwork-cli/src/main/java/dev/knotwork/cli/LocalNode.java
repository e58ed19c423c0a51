package dev.knotwork.cli;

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
        return Optional.ofNullable(pid).flatMap(ProcessHandle::of).filter(this::isMarked);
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

    /** A zombie's command line is empty. ProcessHandle.info would cut a long one short. */
    private boolean isMarked(ProcessHandle process) {
        try {
            byte[] words = Files.readAllBytes(Path.of("/proc/" + process.pid() + "/cmdline"));
            return new String(words, UTF_8).contains('\0' + mark() + '\0');
        } catch (IOException e) {
            return false;
        }
    }
}
