package dev.knotwork.coordinator;

import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Level;
import dev.knotwork.replication.folder.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Says in a coordinator's folder which {@link Level} its data may be at, so that an older release leaves it untouched. */
final class LevelFile {
    private static final Logger LOG = LoggerFactory.getLogger(LevelFile.class);
    private static final String NAME = "level";

    /** That of a folder without the file. */
    private static final int FIRST = 1;

    private final Path file;
    private int recorded;

    /** Throws if the folder is at a level that this build lacks. */
    LevelFile(Path dir) {
        file = dir.resolve(NAME);
        recorded = read();
        if (recorded > Level.newest()) {
            throw new KnotworkException(dir + " is unchanged. " + Level.tooOldFor(recorded));
        }
    }

    /** Puts the folder's level in force, and follows the cluster's from now on. */
    void keep() {
        Level.enter(recorded);
        Level.recordWith(this::write);
    }

    private int read() {
        try {
            return Files.exists(file) ? Integer.parseInt(Disk.readFields(file).getProperty(NAME)) : FIRST;
        } catch (IOException | NumberFormatException e) {
            LOG.warn("Cannot read {}, so the level is taken from the cluster: {}", file, e.toString());
            return FIRST;
        }
    }

    /** A full disk must not hold the level back. The peers and the control log refuse an older release too. */
    private void write(int level) {
        if (level > recorded) {
            try {
                Disk.writeFields(file, Map.of(NAME, level));
                recorded = level;
            } catch (IOException e) {
                LOG.warn("Cannot write {}: {}", file, e.toString());
            }
        }
    }
}
