package dev.knotwork.host.parcel;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.knotwork.protocol.Since;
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
 * @param besideProgram what has stayed in the jar's folder, by the digests of whole paths. Earlier releases lack it.
 * @param variables see {@code Variables.digests}. It is empty if they are not known, and {@code main} then has the worker's.
 */
public record Home(
        Map<String, Kind> leftBehind,
        List<String> classPath,
        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Kind> besideProgram,
        @Since(2) @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, String> variables) {
    /** It tells of no difference. */
    public static final Home UNKNOWN = new Home();

    /** For a parcel that has none. */
    Home() {
        this(Map.of(), List.of(), Map.of(), Map.of());
    }

    /** The names of these are stored. */
    public enum Kind {
        /** Anything but a folder or a link. */
        FILE,
        LINK,
        EMPTY_FOLDER,

        /** A folder, uploaded or not, in which something has stayed. */
        FOLDER,

        /** A folder whose names are not known. */
        CLOSED_FOLDER;

        public boolean isFolder() {
            return this != FILE && this != LINK;
        }

        public boolean holdsMore() {
            return this == FOLDER || this == CLOSED_FOLDER;
        }
    }

    public static String digest(Path path) {
        return Long.toHexString(Key.ofContent(nameOf(path).getBytes(UTF_8)).low());
    }

    /** A name that is no text in the submitter's locale is read as UTF-8, as {@code main} would read it. A URI has its bytes. */
    private static String nameOf(Path path) {
        return FileListing.isText(path)
                ? path.toString()
                : Path.of("/")
                        .resolve(path)
                        .toUri()
                        .getPath()
                        .replaceFirst("/$", "")
                        .substring(path.isAbsolute() ? 0 : 1);
    }

    /** It is empty for what was uploaded whole, and for what the submitter does not have. */
    public Optional<Kind> kindOf(Path path) {
        return Optional.ofNullable(leftBehind.get(digest(path)));
    }

    /** Whether a listing of this folder would lack something. */
    public boolean holdsMoreIn(Path folder) {
        return kindOf(folder).filter(Kind::holdsMore).isPresent();
    }

    /** Whether the submitter surely lacks a file that the program's copy lacks, given its whole path. */
    public boolean lacksBesideProgram(Path whole) {
        for (Path step = whole; step != null; step = step.getParent()) {
            Kind kind = besideProgram.get(digest(step));
            if (kind != null) {
                return !step.equals(whole) && kind != Kind.CLOSED_FOLDER && kind != Kind.LINK;
            }
        }
        return false;
    }

    /** Whether the program's copy of a folder has all that the submitter's has. */
    public boolean isWholeBesideProgram(Path whole) {
        return besideProgram.get(digest(whole)) == Kind.EMPTY_FOLDER;
    }

    public boolean isOnClassPath(Path path) {
        return classPath.stream().anyMatch(entry -> entry.isEmpty() || path.startsWith(entry));
    }
}
