package dev.knotwork.host.parcel;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Content;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One stored file or folder.
 *
 * @param path relative, and never out of its folder
 * @param parts the contents that make up a file, in order
 * @param modifiedNanos since 1970
 * @param mode its permissions, as `ls` shows them. Earlier releases kept none.
 */
public record Item(
        String path,
        Kind kind,
        long bytes,
        List<Key> parts,
        long modifiedNanos,
        @JsonSetter(nulls = Nulls.AS_EMPTY) String mode) {
    private static final long PART_BYTES = 8L << 20;

    public enum Kind {
        FILE,
        EXECUTABLE,
        FOLDER
    }

    public Item {
        if (path.contains("\0") || Stream.of(path.split("/", -1)).anyMatch(Set.of("", ".", "..")::contains)) {
            throw new IllegalArgumentException("a path leaves its folder");
        }
        if (!mode.isEmpty()) {
            PosixFilePermissions.fromString(mode);
        }
    }

    /** @param keep stores a part, or only works out its key */
    static Item of(FileListing.Found found, Function<InputStream, Key> keep) throws IOException {
        if (found.kind() == Kind.FOLDER) {
            return new Item(found.path(), Kind.FOLDER, 0, List.of(), found.modifiedNanos(), found.mode());
        }
        List<Key> parts = new ArrayList<>();
        try (InputStream in = Files.newInputStream(found.file(), NOFOLLOW_LINKS)) {
            long bytes = 0;
            for (long left = found.bytes(); left > 0; left -= PART_BYTES) {
                byte[] part = in.readNBytes((int) Math.min(left, PART_BYTES));
                parts.add(keep.apply(new ByteArrayInputStream(part)));
                bytes += part.length;
            }
            if (bytes != found.bytes() || in.read() >= 0) {
                throw new IOException(found.path() + " changed while it was being read.");
            }
        }
        return new Item(found.path(), found.kind(), found.bytes(), parts, found.modifiedNanos(), found.mode());
    }

    /** Whether a file holds just these bytes. */
    boolean matches(Path file) throws IOException {
        return kind != Kind.FOLDER
                && Files.isRegularFile(file, NOFOLLOW_LINKS)
                && Files.size(file) == bytes
                && equals(of(new FileListing.Found(path, file, kind, bytes, modifiedNanos, mode), Content::keyOf));
    }

    public void copyTo(OutputStream out, ChunkStore chunks) throws IOException {
        for (Key part : parts) {
            try (InputStream in = Content.read(chunks, part)) {
                in.transferTo(out);
            }
        }
        out.flush();
    }
}
