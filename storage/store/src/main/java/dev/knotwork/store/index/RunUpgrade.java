package dev.knotwork.store.index;

import dev.knotwork.store.base.Folder;
import java.io.IOException;
import java.util.List;

/** Rewrites a run of format 3. Its blocks are as they are now, but its filter could be checked only as a whole. */
public final class RunUpgrade {
    private RunUpgrade() {}

    /** Writes and syncs a run with the same entries under a new id. */
    public static RunInfo rewrite(Folder folder, RunInfo info, long id) throws IOException {
        try (IndexRun old = IndexRun.open(folder.run(info.id()), info);
                IndexRun run = RunWriter.merge(folder, id, List.of(old), 0, info.count(), () -> {})) {
            return run.info();
        }
    }
}
