package dev.knotwork.replication.folder;

import dev.knotwork.KnotworkException;
import dev.knotwork.replication.link.Membership;
import dev.knotwork.replication.raft.HardState;
import dev.knotwork.replication.raft.Position;
import dev.knotwork.replication.raft.Raft;
import dev.knotwork.replication.raft.Standing;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A coordinator's folder while it is made from checkpoints. Each member is in doubt, so a cluster of such folders begins a
 * new era. All is built in a folder inside, and no coordinator starts while that is there.
 */
public final class RestoredFolder implements Closeable {
    /** The format that the checkpoints must have come from. */
    public static final String FORMAT = DataFolder.WHOLE_FORMAT;

    private static final String STAGE = "restoring";

    private final Path dir;
    private final Path stage;
    private final Membership seats;
    private final boolean existed;
    private final DataFolder lock;
    private boolean finished;

    /** The folder must pass {@link #requireEmpty}. */
    public RestoredFolder(Path dir, Membership seats, List<String> groups) throws IOException {
        requireEmpty(dir);
        this.dir = dir;
        this.seats = seats;
        existed = Disk.exists(dir);
        stage = dir.resolve(STAGE);
        lock = new DataFolder(stage, seats, groups);
    }

    public static void requireEmpty(Path dir) throws IOException {
        if (!contents(dir).isEmpty()) {
            throw new KnotworkException(dir + " is not empty, and a restore replaces nothing. Stop any coordinator that"
                    + " uses it, and move away what it holds.");
        }
    }

    /** Throws if a restore into this folder is going on, or was interrupted. */
    static void requireFinished(Path dir) throws IOException {
        if (Disk.exists(dir.resolve(STAGE))) {
            throw new KnotworkException("The restore into " + dir
                    + " has not finished. If it has stopped, empty the folder and run it again.");
        }
    }

    private static List<Path> contents(Path dir) throws IOException {
        return Disk.list(dir).stream()
                .filter(path -> !path.endsWith("lost+found"))
                .toList();
    }

    /** Where the folder's own files go. */
    public Path stage() {
        return stage;
    }

    /** Makes a member whose log begins after a checkpoint, and returns the folder for that checkpoint's files. */
    public Path add(String group, long cluster, Position at, boolean holder) throws IOException {
        HardState state = new HardState(
                cluster,
                Standing.DOUBTFUL,
                at.term(),
                Raft.NOBODY,
                Position.FOUNDING,
                HardState.blank(seats.count()).incarnations());
        MemberFolder member = new MemberFolder(stage.resolve(group), state, holder, null);
        member.create(at);
        return member.state();
    }

    /** Puts all in place, durably. */
    public void finish() throws IOException {
        Disk.syncTree(stage);
        finished = true;
        for (Path path : Disk.list(stage)) {
            Files.move(path, dir.resolve(path.getFileName()));
        }
        Disk.sync(dir);
        Files.delete(stage);
        Disk.sync(dir);
    }

    /** Leaves the folder as it was found, unless it has been finished. */
    @Override
    public void close() throws IOException {
        try (lock) {
            if (!finished) {
                Disk.deleteTree(existed ? stage : dir);
            }
        }
    }
}
