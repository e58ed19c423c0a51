package dev.knotwork.replication.folder;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.toCollection;

import dev.knotwork.KnotworkException;
import dev.knotwork.replication.link.Membership;
import dev.knotwork.values.DurableFolders;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A coordinator's folder, locked, and checked to be its own and of this format. */
public final class DataFolder implements Closeable {
    /**
     * That of a member's folder. Format 1 had the logs of Apache Ratis, and format 2 had no {@link Mark}. {@link
     * MemberFolder} converts both.
     */
    static final String FORMAT = "3";

    /**
     * That of the whole folder. One with an earlier format is from before rolling upgrades, and is checked for calls that its
     * own release must finish. Later releases leave this as it is, and change their formats by level.
     */
    static final String WHOLE_FORMAT = "5";

    static final String UNMARKED_FORMAT = "2";

    static final List<String> MIGRATED_FORMATS = List.of("1", "2", "3", "4");
    private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);

    private final FileChannel lock;

    public DataFolder(Path dir, Membership seats, Collection<String> groups) throws IOException {
        RestoredFolder.requireFinished(dir);
        DurableFolders.create(dir);
        Disk.sync(dir.resolve("..")); // Somebody else may have just made it.
        lock = FileChannel.open(dir.resolve("lock"), CREATE, WRITE);
        try {
            if (!tryLock()) {
                throw new KnotworkException(
                        "Another coordinator is using " + dir + ". Stop it, or choose another folder.");
            }
            check(dir, "coordinator " + (seats.own() + 1) + " of " + seats.count(), groups);
            makePrivate(dir);
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    /** A mount point may be another user's. The members' folders, which hold all the data, are private in any case. */
    private static void makePrivate(Path dir) throws IOException {
        try {
            Disk.createPrivate(dir);
        } catch (FileSystemException e) {
            LOG.debug("Cannot close {} to other users", dir, e);
        }
    }

    private boolean tryLock() throws IOException {
        try {
            return lock.tryLock() != null;
        } catch (OverlappingFileLockException e) {
            return false;
        }
    }

    private static void check(Path dir, String owner, Collection<String> groups) throws IOException {
        Path file = dir.resolve("coordinator");
        Map<String, Object> ours = Map.of("format", WHOLE_FORMAT, "owner", owner, "groups", groups.toString());
        Set<String> joined = joinedGroups(dir);
        if (!Files.exists(file)) {
            if (!joined.isEmpty() && !joined.equals(Set.copyOf(groups))) {
                throw otherGroups(dir, joined.toString(), groups);
            }
            Disk.writeFields(file, ours);
        }
        Properties fields;
        try {
            fields = Disk.readFields(file);
        } catch (IOException e) {
            throw new KnotworkException(
                    "Cannot read " + file + " (" + e
                            + "). If this is the right folder, remove that file and start again.",
                    e);
        }
        boolean migrating = MIGRATED_FORMATS.contains(fields.getProperty("format", ""));
        if (!migrating) {
            requireFormat(fields.getProperty("format"), WHOLE_FORMAT, dir);
        }
        if (!owner.equals(fields.getProperty("owner"))) {
            throw new KnotworkException(dir + " belongs to " + fields.getProperty("owner") + ", but this is " + owner
                    + ". List the coordinators in the same order as before, or choose an empty folder.");
        }
        if (!groups.toString().equals(fields.getProperty("groups"))) {
            if (!joined.isEmpty()) {
                throw otherGroups(dir, fields.getProperty("groups"), groups);
            }
            // It was started with the wrong groups, and so its peers never let it in.
            Disk.writeFields(file, ours);
        } else if (migrating) {
            // This comes before any member is converted, so that the release before refuses the folder from now on.
            Disk.writeFields(file, ours);
        }
    }

    static void requireFormat(String format, Path dir) {
        requireFormat(format, FORMAT, dir);
    }

    private static void requireFormat(String format, String latest, Path dir) {
        if (!latest.equals(format)) {
            throw new KnotworkException(dir + " is in format " + format + ", and this version reads only formats up to "
                    + latest + ". Run the version that wrote it.");
        }
    }

    /** Whether a folder has been part of a cluster, so that its groups can no longer change. */
    public static boolean hasJoined(Path dir) {
        try {
            return Files.isDirectory(dir) && !joinedGroups(dir).isEmpty();
        } catch (IOException _) {
            // Opening it meets the same error, and reports it.
            return false;
        }
    }

    /** The groups that a folder says it has, or none if that cannot be read. */
    public static List<String> recordedGroups(Path dir) {
        try {
            String groups = Disk.readFields(dir.resolve("coordinator")).getProperty("groups", "");
            return Pattern.compile("[\\w-]+")
                    .matcher(groups)
                    .results()
                    .map(MatchResult::group)
                    .toList();
        } catch (IOException _) {
            return List.of();
        }
    }

    private static Set<String> joinedGroups(Path dir) throws IOException {
        try (Stream<Path> folders = Files.list(dir)) {
            return folders.filter(MemberFolder::hasJoined)
                    .map(folder -> folder.getFileName().toString().replaceFirst("\\..*", ""))
                    .collect(toCollection(TreeSet::new));
        }
    }

    private static KnotworkException otherGroups(Path dir, String held, Collection<String> groups) {
        return new KnotworkException(dir + " holds the groups " + held + ", but this coordinator would run " + groups
                + ". A cluster's number of shards cannot change, so give the --shards that it began with.");
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
