package dev.knotwork.cli.parcel;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.text.Table;
import dev.knotwork.values.content.ChunkStore;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/**
 * A folder into which stored files are written. It follows no link in that folder.
 *
 * @param overwrites whether a file that is there, and differs, gives way
 */
public record Destination(Path root, boolean overwrites) {
    /** Writes nothing if anything is in the way. Each file appears whole, or not at all. */
    public void write(List<Item> items, ChunkStore chunks) throws IOException {
        List<Item> missing = new ArrayList<>();
        for (Item item : items) {
            if (isMissing(item)) {
                missing.add(item);
            }
        }
        Files.createDirectories(root);
        Copying.each(missing, Item::bytes, item -> write(item, chunks));
        // This comes last, since a new file moves its folder's time.
        for (Item item : missing) {
            Files.setLastModifiedTime(
                    root.resolve(item.path()), FileTime.from(item.modifiedNanos(), TimeUnit.NANOSECONDS));
        }
    }

    private boolean isMissing(Item item) throws IOException {
        Path target = root.resolve(item.path());
        Path step = root;
        for (Path name : Path.of(item.path())) {
            step = step.resolve(name);
            if (!Files.exists(step, NOFOLLOW_LINKS)) {
                return true;
            }
            if (Files.isSymbolicLink(step)) {
                throw inTheWay(step, "is a link. Remove it");
            }
            boolean folder = item.kind() == Item.Kind.FOLDER || !step.equals(target);
            if (folder ? !Files.isDirectory(step) : !Files.isRegularFile(step)) {
                throw inTheWay(step, "is not a " + (folder ? "folder" : "file") + ". Remove it");
            }
        }
        if (item.kind() == Item.Kind.FOLDER || item.matches(target)) {
            return false;
        }
        if (!overwrites) {
            throw inTheWay(target, "exists, and differs from the run's. Give --overwrite");
        }
        return true;
    }

    private static KnotworkException inTheWay(Path path, String problem) {
        return new KnotworkException(
                Table.printable(path.toString()) + " " + problem + ", or choose another folder with --dir.");
    }

    private Path write(Item item, ChunkStore chunks) throws IOException {
        Path target = root.resolve(item.path());
        if (item.kind() == Item.Kind.FOLDER) {
            return Files.createDirectories(target);
        }
        Path draft =
                Files.createDirectories(target.toAbsolutePath().getParent()).resolve(".knotwork-" + UUID.randomUUID());
        var mode = PosixFilePermissions.asFileAttribute(
                PosixFilePermissions.fromString(item.kind() == Item.Kind.EXECUTABLE ? "rwxrwxrwx" : "rw-rw-rw-"));
        try (FileChannel file = FileChannel.open(draft, Set.of(CREATE_NEW, WRITE), mode)) {
            item.copyTo(Channels.newOutputStream(file), chunks);
            file.force(false);
            return Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
        } finally {
            Files.deleteIfExists(draft);
        }
    }
}
