package dev.knotwork.values;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;

/** Makes folders that survive a power loss. A name is durable only once the folder that holds it has been synced. */
public final class DurableFolders {
    private DurableFolders() {}

    /** As {@link Files#createDirectories}. */
    public static Path create(Path dir, FileAttribute<?>... attributes) throws IOException {
        Path parent = dir.toAbsolutePath().getParent();
        if (parent != null && !Files.isDirectory(dir)) {
            create(parent, attributes);
            Files.createDirectories(dir, attributes);
            sync(parent);
        }
        return dir;
    }

    /** Syncs the names in a folder, or a file. */
    public static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
