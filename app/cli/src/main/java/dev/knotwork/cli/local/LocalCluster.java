package dev.knotwork.cli.local;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.CopyProgress;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Address;
import dev.knotwork.values.DurableFolders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A cluster on this machine, one process a node, with all its files in one folder. */
public final class LocalCluster implements AutoCloseable {
    /** Runs when its input ends, which is when its parent closes it or dies. The nodes go at the same moment. */
    private static final String JANITOR = "cat >/dev/null; rm -rf \"$0\"; sleep 3; rm -rf \"$0\"";

    private final Path dir;
    private final NodeLauncher launcher;
    private final @Nullable Process janitor;

    private LocalCluster(Path dir, @Nullable Process janitor, List<String> workerFlags) {
        this.dir = dir;
        this.janitor = janitor;
        this.launcher = new NodeLauncher(MachineShares.here(), janitor != null, workerFlags);
    }

    /** The cluster in this folder, which {@link #up} makes if there is none. Its nodes outlive this process. */
    public static LocalCluster in(Path dir) throws IOException {
        if (Files.exists(dir) && !Files.isDirectory(dir)) {
            throw new KnotworkException(dir + " is not a folder.");
        }
        return new LocalCluster(DurableFolders.create(dir).toRealPath(), null, List.of());
    }

    /** Starts a cluster whose nodes and files go when it is closed, or when this process ends in any way. */
    public static LocalCluster temporary(ClusterShape shape) throws IOException {
        return temporary(Files.createTempDirectory("knotwork-").toRealPath(), shape, List.of());
    }

    static LocalCluster temporary(Path dir, ClusterShape shape, List<String> workerFlags) throws IOException {
        Process janitor = new ProcessBuilder("setsid", "sh", "-c", JANITOR, dir.toString())
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD)
                .start();
        LocalCluster cluster = new LocalCluster(dir, janitor, workerFlags);
        try {
            cluster.up(shape);
            return cluster;
        } catch (IOException | RuntimeException e) {
            janitor.getOutputStream().close();
            throw e;
        }
    }

    /**
     * Starts the nodes that are down, and returns when every node has joined.
     *
     * @return true once the cluster takes calls, or false if it waits for an operator to accept a loss
     */
    public boolean up(ClusterShape shape) throws IOException {
        shape.check();
        if (isEmpty(dir)) {
            makePrivate(dir);
        }
        try (var _ = lock()) {
            ClusterFile old = ClusterFile.read(dir);
            if (old == null && Files.exists(dir.resolve("coordinator-1"))) {
                throw new KnotworkException(dir + " holds a cluster's data but not its cluster.json."
                        + " Restore that file, or use another --dir.");
            }
            ClusterFile file = ClusterFile.plan(dir, shape, old, MachineShares.here());
            List<LocalNode> down = file.nodes().stream()
                    .filter(node -> node.process().isEmpty())
                    .toList();
            Ports.requireFree(down);
            provideCredentials(file, down);
            if (old != null) {
                launcher.stop(old.nodes().stream().filter(file::lacks).toList());
            }
            try {
                return start(file, down);
            } catch (IOException | RuntimeException e) {
                // Half of a new cluster is of no use, whereas an old one may be serving without the node that failed.
                if (old == null) {
                    close();
                }
                throw e;
            }
        }
    }

    /** Lets {@link #up} start coordinators whose folders have been restored here. Any other nodes that the folder lists stay. */
    public void adopt(ClusterShape shape) throws IOException {
        try (var _ = lock()) {
            ClusterFile old = ClusterFile.read(dir);
            (old == null
                            ? ClusterFile.plan(dir, shape, null, MachineShares.here())
                            : old.withCoordinatorsOf(shape, dir))
                    .write(dir);
        }
    }

    /** Stops every node. The data stays. */
    public void down() throws IOException {
        try (var _ = lock()) {
            launcher.stop(nodes());
        }
    }

    /** Stops every node, and removes a temporary cluster's files. */
    @Override
    public void close() throws IOException {
        try {
            ClusterFile file = ClusterFile.read(dir);
            if (file != null) {
                launcher.stop(file.nodes());
            }
        } finally {
            if (janitor != null) {
                janitor.getOutputStream().close();
            }
        }
    }

    public Path dir() {
        return dir;
    }

    /** The coordinators, in the form that {@code --cluster} takes. */
    public String address() {
        return file().address();
    }

    public List<Address> addresses() {
        return Address.parseAll(address());
    }

    public Credentials credentials() {
        return Credentials.load(Path.of(file().credentials()));
    }

    public List<LocalNode> nodes() {
        return file().nodes();
    }

    /** Each node is written down before it runs, so that {@code down} finds it even if this process is killed. */
    private boolean start(ClusterFile planned, List<LocalNode> down) throws IOException {
        planned.write(dir);
        makePrivate(Files.createDirectories(dir.resolve("logs")));
        List<LocalNode> outdated = planned.nodes().stream()
                .filter(node -> node.lacksStripes(planned.stripes()))
                .toList();
        ClusterFile file = launch(planned, down);
        if (!outdated.isEmpty()) {
            awaitCopy(file);
            launcher.stop(outdated);
            file = launch(file, outdated);
        }
        try (Readiness readiness = new Readiness(file, launcher)) {
            return readiness.await();
        } finally {
            writeCurrentPids();
        }
    }

    private ClusterFile launch(ClusterFile planned, List<LocalNode> nodes) throws IOException {
        ClusterFile file = planned;
        for (LocalNode node : nodes) {
            makePrivate(DurableFolders.create(Path.of(node.dir())));
            file = file.with(launcher.start(node, file));
            file.write(dir);
            launcher.release(node);
        }
        return file;
    }

    /** The old coordinators serve until new stripes have caught up. If too few are left for that, the copy follows their restart. */
    private void awaitCopy(ClusterFile file) {
        try {
            CopyProgress.await(file.layout(), credentials(), System.err::println);
        } catch (IOException e) {
            System.err.println("The new stripes will finish copying after the restart. " + e.getMessage());
        }
    }

    /** Brings the process ids in a cluster's file up to date, after a supervisor has replaced a worker's JVM. */
    public static void relist(Path dir) throws IOException {
        LocalCluster cluster = new LocalCluster(dir, null, List.of());
        try (var _ = cluster.lock()) {
            cluster.writeCurrentPids();
        }
    }

    private void writeCurrentPids() throws IOException {
        ClusterFile file = ClusterFile.require(dir);
        for (LocalNode node : file.nodes()) {
            file = file.with(node.relisted());
        }
        file.write(dir);
    }

    private ClusterFile file() {
        try {
            return ClusterFile.require(dir);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Two commands on one folder take turns, or each would start the same nodes. */
    private FileChannel lock() throws IOException {
        FileChannel channel = FileChannel.open(dir.resolve(".lock"), CREATE, WRITE);
        channel.lock();
        return channel;
    }

    /** The oldest releases made none for workers, and kept no key with which to add them. */
    private void provideCredentials(ClusterFile file, List<LocalNode> down) throws IOException {
        Path folder = Path.of(file.credentials());
        if (Files.exists(folder) && !Credentials.load(folder).forWorker().isNode()) {
            return;
        }
        if (down.size() < file.nodes().size()) {
            throw new KnotworkException(folder + (Files.exists(folder) ? " has no worker folder" : " is missing")
                    + ", and running nodes still use it." + " Run `knotwork down --dir " + dir
                    + "` first, and new credentials will be made.");
        }
        if (Files.exists(folder)) {
            Path aside = folder.resolveSibling(folder.getFileName() + ".kept-" + System.currentTimeMillis());
            Files.move(folder, aside);
            System.err.println(folder + " had no worker folder, so it is made anew. Replace any copies. The old one is "
                    + aside + ".");
        }
        Credentials.create(folder);
    }

    /** A folder that already holds other files, such as a home folder, keeps its permissions. */
    private static boolean isEmpty(Path dir) throws IOException {
        try (Stream<Path> files = Files.list(dir)) {
            return files.findAny().isEmpty();
        }
    }

    private static void makePrivate(Path dir) throws IOException {
        Files.setPosixFilePermissions(dir, PosixFilePermissions.fromString("rwx------"));
    }
}
