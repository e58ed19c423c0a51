package dev.knotwork.replication.folder;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Properties;

/**
 * An empty file in a member's folder, by which a copy of that folder gives itself away. The kernel sets a file's times of
 * change and of birth, and no copying tool can. Either shows that it is the same file. The first also moves with {@code chmod}
 * and {@code chown}, and some file systems lack the second.
 *
 * @param birth its inode, and its times of birth and of modification, so that {@code touch} still marks a copy
 */
record Anchor(String change, String birth) {
    private static final String FILE = "anchor";
    private static final String CHANGE = "anchor";
    private static final String BIRTH = "anchorBirth";

    /** Stands for it while it is being replaced, so that a crash then is not taken for a copy. */
    static final Anchor ANY = new Anchor("any", "");

    /** Java gives the time of modification where there is none of birth, so the two are made to differ. */
    private static final Duration BACKDATED = Duration.ofMinutes(1);

    /** Makes it if it is missing. */
    static Anchor in(Path dir) throws IOException {
        Path file = dir.resolve(FILE);
        if (!Disk.exists(file)) {
            Disk.sync(Files.setLastModifiedTime(
                    Files.createFile(file), FileTime.from(Instant.now().minus(BACKDATED))));
        }
        Map<String, Object> facts = Files.readAttributes(file, "unix:ino,ctime,creationTime,lastModifiedTime");
        Object born = facts.get("creationTime");
        Object modified = facts.get("lastModifiedTime");
        boolean known = born instanceof FileTime time && time.toMillis() > 0 && !time.equals(modified);
        return new Anchor(
                String.valueOf(facts.get("ctime")), known ? facts.get("ino") + " " + born + " " + modified : "");
    }

    /** Each start has a new one, or a backup that was copied over the folder might leave it in place. */
    static void replace(Path dir) throws IOException {
        Files.deleteIfExists(dir.resolve(FILE));
        var _ = in(dir);
        Disk.sync(dir);
    }

    /** Whether the folder has the one that its member file records. */
    static boolean holds(Path dir, Properties fields) throws IOException {
        if (ANY.change.equals(fields.getProperty(CHANGE))) {
            return true;
        } else if (!Disk.exists(dir.resolve(FILE))) {
            return false;
        }
        Anchor found = in(dir);
        return found.change.equals(fields.getProperty(CHANGE))
                || (!found.birth.isEmpty() && found.birth.equals(fields.getProperty(BIRTH)));
    }

    Map.Entry<String, String> changeField() {
        return Map.entry(CHANGE, change);
    }

    Map.Entry<String, String> birthField() {
        return Map.entry(BIRTH, birth);
    }
}
