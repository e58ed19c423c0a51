package dev.knotwork.host.parcel;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.DurableFolders;
import dev.knotwork.values.UserText;
import dev.knotwork.values.content.ChunkStore;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A folder into which stored files are written. It follows no link in that folder.
 *
 * @param overwrites whether a file that is there, and differs, gives way
 */
public record Destination(Path root, boolean overwrites) {
    public void write(List<Item> items, ChunkStore chunks) throws IOException {
        write(items, List.of(), chunks);
    }

    /** Changes nothing if anything is in the way. Each file appears whole, or not at all, and all is on disk at the end. */
    public void write(List<Item> items, List<Item> removed, ChunkStore chunks) throws IOException {
        NavigableSet<Path> going = going(removed);
        List<Item> missing = new ArrayList<>();
        Set<Path> replaced = new HashSet<>();
        for (Item item : items) {
            if (isMissing(item, going)) {
                missing.add(item);
            }
            if (Files.exists(targetOf(item), NOFOLLOW_LINKS) && !going.contains(targetOf(item))) {
                replaced.add(targetOf(item));
            }
        }
        requireNoOtherLogs(missing, items, going);
        DurableFolders.create(root);
        for (Path old : going.descendingSet()) {
            Files.deleteIfExists(old);
        }
        List<Item> inOrder =
                items.stream().sorted(Comparator.comparing(Item::path)).toList();
        for (Item item : inOrder) {
            if (item.kind() == Item.Kind.FOLDER) {
                Files.createDirectories(targetOf(item).toAbsolutePath().getParent());
                Files.createDirectories(targetOf(item), firstMode(item));
            }
        }
        Copying.each(missing, Item::bytes, item -> write(item, replaced.contains(targetOf(item)), chunks));
        // This comes last, since a new file moves its folder's time, and a folder's mode may forbid one.
        for (Item item : missing) {
            Files.setLastModifiedTime(targetOf(item), timeOf(item));
        }
        // A file that was written again with the same bytes may be a stamp.
        for (Item item : items) {
            if (item.kind() != Item.Kind.FOLDER
                    && Files.getLastModifiedTime(targetOf(item)).compareTo(timeOf(item)) < 0) {
                Files.setLastModifiedTime(targetOf(item), timeOf(item));
            }
        }
        for (Item item : inOrder.reversed()) {
            setMode(targetOf(item), item, replaced.contains(targetOf(item)));
        }
        sync(Stream.concat(items.stream(), removed.stream()).toList());
    }

    /** A database would apply such a log to its new file. */
    private void requireNoOtherLogs(List<Item> missing, List<Item> items, Set<Path> going) {
        Set<Path> written = items.stream().map(this::targetOf).collect(Collectors.toSet());
        for (Item item : missing) {
            for (Path log : DatabaseLogs.of(targetOf(item))) {
                if (!going.contains(log) && !written.contains(log)) {
                    throw inTheWay(log, "has changes that the run has not seen. Close its database");
                }
            }
        }
    }

    private static FileTime timeOf(Item item) {
        return FileTime.from(item.modifiedNanos(), TimeUnit.NANOSECONDS);
    }

    private Path targetOf(Item item) {
        try {
            return root.resolve(item.path());
        } catch (InvalidPathException e) {
            throw new KnotworkException(
                    "The name " + UserText.printable(item.path())
                            + " cannot be written in this locale. Set LC_ALL=C.UTF-8, and try again.",
                    e);
        }
    }

    /** What is here of all that the run has removed. A folder stays if it holds anything else. */
    private NavigableSet<Path> going(List<Item> removed) throws IOException {
        NavigableSet<Path> going = new TreeSet<>();
        for (Item item : removed.stream()
                .sorted(Comparator.comparing(Item::path).reversed())
                .toList()) {
            Path target = targetOf(item);
            if (!Files.exists(target) || Files.isDirectory(target) != (item.kind() == Item.Kind.FOLDER)) {
                continue;
            }
            if (new Destination(root, true).isMissing(item, Set.of())) {
                throw inTheWay(target, "was removed by the run, but has changed here since. Move it away");
            }
            if (item.kind() == Item.Kind.FOLDER) {
                try (Stream<Path> inside = Files.list(target)) {
                    if (!inside.allMatch(going::contains)) {
                        continue;
                    }
                }
            } else if (!overwrites) {
                throw inTheWay(target, "was removed by the run. Give --overwrite to remove it here");
            }
            going.add(target);
        }
        return going;
    }

    /** That covers a file which was here already, since whoever wrote it may not have synced it. */
    private void sync(List<Item> items) throws IOException {
        Set<Path> paths = new HashSet<>(Set.of(root));
        for (Item item : items) {
            for (Path name = Path.of(item.path()); name != null; name = name.getParent()) {
                paths.add(root.resolve(name));
            }
        }
        Copying.each(paths.stream().filter(Files::isReadable).toList(), _ -> 0, path -> {
            DurableFolders.sync(path);
            return path;
        });
    }

    private boolean isMissing(Item item, Set<Path> going) throws IOException {
        Path target = targetOf(item);
        Path step = root;
        for (Path name : Path.of(item.path())) {
            step = step.resolve(name);
            if (!Files.exists(step, NOFOLLOW_LINKS) || going.contains(step)) {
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
            throw differs(target);
        }
        return true;
    }

    private static KnotworkException differs(Path path) {
        return inTheWay(path, "exists, and differs from the run's. Give --overwrite");
    }

    private static KnotworkException inTheWay(Path path, String problem) {
        return new KnotworkException(
                UserText.printable(path.toString()) + " " + problem + ", or choose another folder with --dir.");
    }

    private Path write(Item item, boolean replaces, ChunkStore chunks) throws IOException {
        Path target = targetOf(item);
        if (item.kind() == Item.Kind.FOLDER) {
            return target;
        }
        Path draft =
                Files.createDirectories(target.toAbsolutePath().getParent()).resolve(".knotwork-" + UUID.randomUUID());
        try (FileChannel file = FileChannel.open(draft, Set.of(CREATE_NEW, WRITE), firstMode(item))) {
            item.copyTo(Channels.newOutputStream(file), chunks);
            setMode(draft, item, replaces);
            file.force(false);
            return replaces ? Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE) : giveNewName(draft, target);
        } catch (FileAlreadyExistsException e) {
            if (item.matches(target)) {
                return target;
            }
            throw differs(target);
        } finally {
            Files.deleteIfExists(draft);
        }
    }

    /** A rename would replace a file that has appeared since the check. */
    private static Path giveNewName(Path draft, Path target) throws IOException {
        try {
            return Files.createLink(target, draft);
        } catch (FileSystemException noHardLink) {
            return Files.move(draft, Files.createFile(target), StandardCopyOption.ATOMIC_MOVE);
        }
    }

    private static FileAttribute<?> firstMode(Item item) {
        String own = item.kind() == Item.Kind.FILE ? "rw-" : "rwx";
        return PosixFilePermissions.asFileAttribute(
                PosixFilePermissions.fromString(item.mode().isEmpty() ? own.repeat(3) : own + "------"));
    }

    /** @param replaces whether its target was here before, in which case it stays closed to those who could not read that */
    private void setMode(Path file, Item item, boolean replaces) throws IOException {
        if (item.mode().isEmpty()) {
            return;
        }
        StringBuilder mode = new StringBuilder(item.mode());
        String old =
                replaces ? PosixFilePermissions.toString(Files.getPosixFilePermissions(targetOf(item))) : item.mode();
        for (int others = 3; others < mode.length(); others += 3) {
            if (replaces && old.charAt(others) == '-') {
                mode.replace(others, others + 3, old.substring(others, others + 3));
            } else if (mode.charAt(others) == 'r' && mode.charAt(1) == 'w') {
                mode.setCharAt(others + 1, old.charAt(others + 1)); // Nor does the run decide who else may write to it.
            }
        }
        Set<PosixFilePermission> wanted = PosixFilePermissions.fromString(mode.toString());
        try {
            Files.setPosixFilePermissions(file, wanted);
        } catch (FileSystemException e) {
            // Some disks keep no modes, and a folder may be another user's. That matters only for what is private.
            if (mode.indexOf("r", 3) < 0 && !wanted.containsAll(Files.getPosixFilePermissions(file))) {
                throw e;
            }
        }
    }
}
