package dev.knotwork.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node of a local cluster, as {@code cluster.json} lists it.
 *
 * @param pid that of its latest process, or null if it has never been started
 * @param supervisor that of the process which replaces a worker's when it crashes, or null for another node
 * @param dir its data, and nothing else: wiping this folder is losing the node's disk
 * @param address where it listens, or null for a worker
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record LocalNode(
        String name,
        Role role,
        @Nullable Long pid,
        @Nullable Long supervisor,
        String dir,
        String log,
        @Nullable String address) {

    /** The node's process, if it is running. A worker's may be newer than {@link #pid}. */
    public Optional<ProcessHandle> process() {
        return marked(pid).or(() -> {
            // For an instant after its JVM has ended, a supervisor has neither started another nor gone.
            Polling.until(
                    Duration.ofSeconds(2),
                    () -> supervisorProcess().isEmpty() || supervised().isPresent());
            return supervised();
        });
    }

    Optional<ProcessHandle> supervisorProcess() {
        return marked(supervisor);
    }

    /** This node with the id of the JVM that its supervisor has now. */
    LocalNode relisted() {
        return supervised().map(jvm -> withPid(jvm.pid())).orElse(this);
    }

    LocalNode withSupervisor(@Nullable Long id) {
        return new LocalNode(name, role, pid, id, dir, log, address);
    }

    private Optional<ProcessHandle> supervised() {
        return supervisorProcess()
                .flatMap(parent ->
                        parent.children().filter(child -> isMarked(child.pid())).findAny());
    }

    private Optional<ProcessHandle> marked(@Nullable Long id) {
        return Optional.ofNullable(id).filter(this::isMarked).flatMap(ProcessHandle::of);
    }

    /** A flag on the node's command line, by which to know its process from a later one with the same id. */
    String mark() {
        return "-Dknotwork.node=" + dir;
    }

    /**
     * This node as it is listed in a folder. A copy of the list names the processes of another folder, and so loses them.
     * They stay with a folder that has been renamed, since it is their working folder.
     */
    LocalNode listedIn(Path folder) throws IOException {
        Stream<Path> homes = Stream.concat(
                Stream.of(Path.of(dir).getParent()),
                Stream.of(pid, supervisor).filter(Objects::nonNull).map(id -> Path.of("/proc/" + id, "cwd")));
        for (Path home : homes.toList()) {
            if (Files.exists(home) && Files.isSameFile(home, folder)) {
                return this;
            }
        }
        return new LocalNode(name, role, null, null, dir, log, address);
    }

    boolean isSameNode(LocalNode other) {
        return name.equals(other.name);
    }

    LocalNode withPid(long pid) {
        return new LocalNode(name, role, pid, supervisor, dir, log, address);
    }

    /** Whether it is a coordinator that is running with fewer stripes than the cluster is to have. */
    boolean lacksStripes(int stripes) {
        return role == Role.COORDINATOR
                && stripes > 1
                && process()
                        .filter(it -> !kernelFile(it.pid(), "cmdline").contains("\0--stripes=" + stripes + "\0"))
                        .isPresent();
    }

    /** Whether a signal has paused it, so that it will answer nothing until somebody resumes it. */
    boolean isPaused() {
        return process()
                .filter(it -> kernelFile(it.pid(), "status").contains("\nState:\tT"))
                .isPresent();
    }

    /** The child JVMs that a worker's JVM of this id has left behind. They stay in the process group that it led. */
    List<ProcessHandle> childrenLeftBy(long jvm) {
        return ProcessHandle.allProcesses()
                .filter(it -> kernelFile(it.pid(), "stat").matches("(?s).*\\) \\S \\d+ " + jvm + " .*")
                        && kernelFile(it.pid(), "cmdline").contains("\0--name=" + name + "\0"))
                .toList();
    }

    /** A zombie's command line is empty. ProcessHandle.info would cut a long one short. */
    private boolean isMarked(long id) {
        return kernelFile(id, "cmdline").contains('\0' + mark() + '\0');
    }

    /** Empty if the process has gone. */
    private static String kernelFile(long id, String file) {
        try {
            return new String(Files.readAllBytes(Path.of("/proc/" + id, file)), UTF_8);
        } catch (IOException e) {
            return "";
        }
    }
}
