package dev.knotwork.code.library;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.zip.ZipFile;

/** Tells Knotwork's files from the user's. Every worker has Knotwork, and a new version of it is not new user code. */
final class OwnFiles {
    private static final String PACKAGES =
            "(values|code|guard|protocol|net|store|replication|worker|hub|coordinator|client"
                    + "|json|driver|host|cli|shaded)";

    private static final Predicate<String> OWN = Pattern.compile(
                    "dev/knotwork/(" + PACKAGES + "/.*|[^/]*)|META-INF/services/dev\\.knotwork\\.shaded\\..*")
            .asMatchPredicate();

    /** Tells a jar that has Knotwork in it from one that only uses its package names, as its tests do. */
    private static final Predicate<String> MARK = Pattern.compile("dev/knotwork/(Knot|Cluster|guard/runtime/Guard|"
                    + PACKAGES + "/package-info)\\.class|dev/knotwork/cli/lib/common\\.args")
            .asMatchPredicate();

    private static final String COMMAND = "knotwork-cli-";

    private OwnFiles() {}

    /** The user's files among those of one jar or folder. */
    static List<String> without(List<String> names) {
        return names.stream().anyMatch(MARK)
                ? names.stream().filter(OWN.negate()).toList()
                : names;
    }

    static boolean isOwn(String name) {
        return OWN.test(name);
    }

    /** Leaves out the libraries that are installed beside the {@code knotwork} command, if it is on the class path. */
    static List<Path> withoutInstallation(Collection<Path> classPath) throws IOException {
        List<Path> kept = new ArrayList<>(classPath);
        for (Path command : classPath) {
            if (hasEntry(command, "dev/knotwork/cli/Main.class")) {
                for (Path beside : classPath) {
                    if (beside.resolveSibling(command.getFileName()).equals(command)
                            && !Files.isDirectory(beside)
                            && !hasEntry(beside, "dev/knotwork/")) {
                        kept.remove(beside);
                    }
                }
            }
        }
        return kept;
    }

    /** Leaves out the command and its modules too. Some hold more than Knotwork, such as the stress model and the live page. */
    static List<Path> ofUser(Collection<Path> classPath) throws IOException {
        List<Path> kept = withoutInstallation(classPath);
        for (Path command : classPath) {
            String name = String.valueOf(command.getFileName());
            if (name.startsWith(COMMAND)) {
                String module = "knotwork-[a-z-]+-" + Pattern.quote(name.substring(COMMAND.length()));
                kept.removeIf(jar -> jar.resolveSibling(name).equals(command)
                        && String.valueOf(jar.getFileName()).matches(module));
            }
        }
        return kept;
    }

    private static boolean hasEntry(Path jar, String name) throws IOException {
        if (Files.isDirectory(jar)) {
            return false;
        }
        try (ZipFile file = new ZipFile(jar.toFile())) {
            return file.getEntry(name) != null;
        }
    }
}
