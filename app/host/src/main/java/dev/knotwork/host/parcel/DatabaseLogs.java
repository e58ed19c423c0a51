package dev.knotwork.host.parcel;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A database's own code opens its logs unseen, and with other logs it has other rows. So they go wherever it goes. */
public final class DatabaseLogs {
    private DatabaseLogs() {}

    /** Those beside a file that hold anything. */
    public static List<Path> of(Path database) {
        return Stream.of("-wal", "-journal", ".wal")
                .map(ending -> database.resolveSibling(database.getFileName() + ending))
                .filter(log -> log.toFile().length() > 0)
                .toList();
    }
}
