package dev.knotwork.backup;

import dev.knotwork.values.DurableFolders;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.Map;

/** A folder, with a private one inside for each kind. A draft's name begins with its object's, so it is pruned like that. */
public record FolderPlace(Path dir) implements BackupPlace {
    @Override
    public Map<String, Long> list(String kind) throws IOException {
        Map<String, Long> lengths = new HashMap<>();
        if (!Files.notExists(dir.resolve(kind))) {
            try (var files = Files.newDirectoryStream(dir.resolve(kind))) {
                for (Path file : files) {
                    try {
                        lengths.put(kind + "/" + file.getFileName(), Files.size(file));
                    } catch (NoSuchFileException _) {
                        // It was a draft, or has just been pruned.
                    }
                }
            }
        }
        return lengths;
    }

    @Override
    public byte[] read(String name) throws IOException {
        return Files.readAllBytes(dir.resolve(name));
    }

    @Override
    public void write(String name, byte[] bytes) throws IOException {
        put(name, bytes, (draft, file) -> Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE));
    }

    @Override
    public boolean create(String name, byte[] bytes) throws IOException {
        try {
            put(name, bytes, FolderPlace::nameOnce);
            return true;
        } catch (FileAlreadyExistsException _) {
            return false;
        }
    }

    private static void nameOnce(Path draft, Path file) throws IOException {
        try {
            Files.createLink(file, draft);
        } catch (FileSystemException _) {
            Files.move(draft, file); // Some file systems have no links. This too fails if the name is taken.
        }
    }

    private interface Naming {
        void apply(Path draft, Path file) throws IOException;
    }

    private void put(String name, byte[] bytes, Naming naming) throws IOException {
        Path file = dir.resolve(name);
        Path folder = DurableFolders.create(
                file.resolve("..").normalize(),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        Path draft = Files.createTempFile(folder, file.getFileName() + ".", ".draft");
        try {
            DurableFolders.sync(Files.write(draft, bytes));
            naming.apply(draft, file);
        } catch (FileSystemException | ClosedByInterruptException e) {
            throw e;
        } catch (IOException e) {
            throw new Unwritten("Cannot write to " + dir + ": " + e.getMessage(), e);
        } finally {
            Files.deleteIfExists(draft);
        }
        DurableFolders.sync(folder);
    }

    @Override
    public void delete(String name) throws IOException {
        Files.deleteIfExists(dir.resolve(name));
    }

    @Override
    public String toString() {
        return dir.toString();
    }
}
