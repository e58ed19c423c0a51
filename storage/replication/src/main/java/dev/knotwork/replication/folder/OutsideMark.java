package dev.knotwork.replication.folder;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.knotwork.values.DurableFolders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A member's latest {@link Mark}, kept off its data disk. Nothing on that disk can tell a restored image from a power
 * cut, and the peers that are up may not either, but this mark is then ahead of the folder.
 *
 * <p>It is synced before each acknowledgement, since a mark that a power cut had set back would vouch for an old image. A
 * member that cannot keep it runs all the same, and is in doubt at its next start.
 */
public final class OutsideMark {
    private static final Logger LOG = LoggerFactory.getLogger(OutsideMark.class);

    private final Path dir;
    private final Path file;
    private @Nullable Mark latest;
    private boolean kept;

    /** @param owner tells the member from every other that may use this folder of marks */
    public OutsideMark(Path dir, String owner) {
        this.dir = dir;
        file = dir.resolve("mark-" + UUID.nameUUIDFromBytes(owner.getBytes(UTF_8)));
    }

    public static Path chosenFolder() {
        String named = System.getenv("KNOTWORK_MARKS");
        return named != null && !named.isEmpty()
                ? Path.of(named)
                : Path.of(System.getProperty("user.home"), ".local/state/knotwork");
    }

    Path folder() {
        return dir;
    }

    /** Empty if there is none that can be read. */
    synchronized Optional<Mark> read() {
        try {
            return latest != null ? Optional.of(latest) : Mark.read(file);
        } catch (IOException e) {
            LOG.warn("Cannot read {}: {}", file, e.toString());
            return Optional.empty();
        }
    }

    /** Writes the file anew. */
    synchronized void begin(Mark mark) {
        latest = mark;
        try {
            DurableFolders.create(dir);
            mark.create(file);
            kept = true;
        } catch (IOException e) {
            giveUp(e);
        }
    }

    /** Counts a write of the hard state. It does nothing before {@link #begin}. */
    synchronized void count(long writes) {
        if (latest != null && writes > latest.writes()) {
            set(new Mark(writes, latest.index()), LogFiles.Sync.DISK);
        }
    }

    /** Records the log's end, after {@link #begin}. Returns whether that is on the disk. */
    synchronized boolean record(Mark mark, LogFiles.Sync sync) {
        set(new Mark(Math.max(mark.writes(), requireNonNull(latest).writes()), mark.index()), sync);
        return kept;
    }

    private void set(Mark mark, LogFiles.Sync sync) {
        latest = mark;
        try {
            if (kept) {
                mark.overwrite(file, sync);
            }
        } catch (IOException e) {
            // Somebody may have cleared the folder.
            begin(mark);
        }
    }

    /** A mark that stayed behind would vouch for any later image. */
    private void giveUp(IOException cause) {
        kept = false;
        try {
            Files.deleteIfExists(file);
        } catch (IOException also) {
            cause.addSuppressed(also);
        }
        LOG.warn(
                "Cannot keep a mark in {} ({}), so this coordinator will be in doubt at its next start. Set"
                        + " KNOTWORK_MARKS to a lasting folder that it may write, off its data disk.",
                dir,
                cause.toString());
    }
}
