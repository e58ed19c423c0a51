package dev.knotwork.cli.parcel;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.values.Key;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * How the submitter's working folder differs from {@code main}'s. All paths are relative to that folder.
 *
 * @param leftBehind by the {@linkplain #digest digests} of their paths, so that no name leaves the client
 * @param classPath the files and folders there that the class path reaches. A worker has another copy of them for that.
 */
public record Home(Map<String, Kind> leftBehind, List<String> classPath) {
    /** It tells of no difference. */
    public static final Home UNKNOWN = new Home();

    /** For a parcel that has none. */
    Home() {
        this(Map.of(), List.of());
    }

    /** The names of these are stored. */
    public enum Kind {
        /** Anything but a folder. */
        FILE,
        EMPTY_FOLDER,

        /** A folder, uploaded or not, in which something has stayed. */
        FOLDER,

        /** A folder whose names are not known. */
        CLOSED_FOLDER;

        public boolean holdsMore() {
            return this == FOLDER || this == CLOSED_FOLDER;
        }
    }

    public static String digest(Path path) {
        return Long.toHexString(Key.ofContent(path.toString().getBytes(UTF_8)).low());
    }

    /** It is empty for what was uploaded whole, and for what the submitter does not have. */
    public Optional<Kind> kindOf(Path path) {
        return Optional.ofNullable(leftBehind.get(digest(path)));
    }

    /** Whether a listing of this folder would lack something. */
    public boolean holdsMoreIn(Path folder) {
        return kindOf(folder).filter(Kind::holdsMore).isPresent();
    }

    public boolean isOnClassPath(Path path) {
        return classPath.stream().anyMatch(entry -> entry.isEmpty() || path.startsWith(entry));
    }
}
