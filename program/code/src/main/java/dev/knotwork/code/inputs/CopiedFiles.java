package dev.knotwork.code.inputs;

import dev.knotwork.code.library.Library;
import dev.knotwork.guard.inputs.Source;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;

/** Refuses what a worker's copy of a class path's file does not have: its times, and the content of one that stayed behind. */
final class CopiedFiles {
    private static final Set<String> ASKS_TIME =
            Set.of("lastModified", "getLastModifiedTime", "getLastModified", "readAttributes", "getAttribute");

    private CopiedFiles() {}

    static void check(Machine machine, Asker asker, Source source, Path path) {
        if (source == Source.MEASURE_FILE) {
            if (asker.own() && ASKS_TIME.contains(asker.jdkMethod()) && Library.isInAny(path)) {
                throw machine.refuse(
                        asker,
                        "asks for the times of " + path.getFileName(),
                        "A worker's copy of the class path has other times. Ask in main, and pass what you find as an argument.");
            }
        } else if (source != Source.TEST_FILE && source != Source.LIST_FOLDER) {
            Optional<String> withheld = Library.refusalAt(path);
            if (withheld.isPresent() && Files.isRegularFile(path)) {
                throw machine.refuse(withheld.get());
            }
        }
    }
}
