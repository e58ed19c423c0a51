package dev.knotwork.code.library;

import java.io.ByteArrayInputStream;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;

/** The files of a {@link Library} that was a folder, each checked against the library's archive. */
final class UnpackedFolder {
    final Path root;

    /** For each file or folder, the files at or under it. */
    private final Map<Path, List<CheckedFile>> files = new HashMap<>();

    /** For each folder, the empty ones at or under it. */
    private final Map<Path, List<Path>> empty = new HashMap<>();

    UnpackedFolder(Path root, Library library) throws IOException {
        this.root = root;
        files.put(root, new ArrayList<>());
        for (String name : library.closed.folderEntries()) {
            Path path = pathOf(name);
            OptionalLong length = library.closed.closedLength(name);
            if (length.isPresent()) {
                add(standIn(path, length.getAsLong()));
                continue;
            }
            for (Path above = path; above != null && above.startsWith(root); above = above.getParent()) {
                files.computeIfAbsent(above, _ -> new ArrayList<>());
                empty.computeIfAbsent(above, _ -> new ArrayList<>()).add(path);
            }
        }
        for (String name : library.files()) {
            Path path = pathOf(name);
            CheckedFile file = new CheckedFile(
                    path,
                    copy -> {
                        try (InputStream in = new FileInputStream(copy)) {
                            return Arrays.equals(in.readAllBytes(), library.read(name));
                        }
                    },
                    draft -> Library.save(new ByteArrayInputStream(Objects.requireNonNull(library.read(name))), draft));
            add(file);
        }
        mend(root);
    }

    private void add(CheckedFile file) {
        for (Path above = file.path; above != null && above.startsWith(root); above = above.getParent()) {
            files.computeIfAbsent(above, _ -> new ArrayList<>()).add(file);
        }
    }

    /** Keeps the place of a file that stayed behind, so that its folder is listed truly. No function may open it. */
    private static CheckedFile standIn(Path path, long length) {
        return new CheckedFile(path, copy -> copy.isFile() && copy.length() == length, draft -> {
            try (RandomAccessFile hollow = new RandomAccessFile(draft.toFile(), "rw")) {
                hollow.setLength(length);
            }
        });
    }

    private Path pathOf(String name) throws IOException {
        Path path = root.resolve(name).normalize();
        if (!path.startsWith(root)) {
            throw new IOException(name + " is outside its folder");
        }
        return path;
    }

    /** Has the next {@link #mend} check the content of this file, if it is one. */
    void distrust(Path path) {
        files.getOrDefault(path, List.of()).stream()
                .filter(file -> file.path.equals(path))
                .forEach(CheckedFile::distrust);
    }

    /** Mends a file, or all in a folder. Returns false if the library has no such thing. */
    boolean mend(Path path) throws IOException {
        List<CheckedFile> found = files.get(path);
        if (found == null) {
            return false;
        }
        for (CheckedFile file : found) {
            file.mend();
        }
        for (Path folder : empty.getOrDefault(path, found.isEmpty() ? List.of(path) : List.of())) {
            CodeCache.shared().createFolder(folder);
        }
        return true;
    }
}
