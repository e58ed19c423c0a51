package dev.knotwork.replication;

import dev.knotwork.values.FileCheck;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** How a group's state is opened, and how its files are checked. */
public record GroupType(Replica.Factory factory, Checks checks) {
    public interface Checks {
        /**
         * One for each file of the last checkpoint in this folder, which may be a peer's copy or an open replica's. It
         * changes nothing.
         */
        List<FileCheck> of(Path dir) throws IOException;
    }
}
