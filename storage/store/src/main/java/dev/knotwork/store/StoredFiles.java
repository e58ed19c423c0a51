package dev.knotwork.store;

import dev.knotwork.store.base.Folder;
import dev.knotwork.store.index.IndexRun;
import dev.knotwork.store.index.RunInfo;
import dev.knotwork.store.log.LogReader;
import dev.knotwork.store.log.SegmentInfo;
import dev.knotwork.values.FileCheck;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Checks a store's files without opening it, so that it serves both for a peer's copy and for a store in use. */
public final class StoredFiles {
    private StoredFiles() {}

    /** One for each file of the folder's last checkpoint. A later checkpoint may remove any of them. */
    public static List<FileCheck> checks(Path dir) throws IOException {
        Folder folder = new Folder(dir);
        Path newest = folder.manifest(Checkpoints.newest(dir, Checkpoints.names(dir)));
        Manifest manifest = Manifest.read(newest);
        List<FileCheck> checks = new ArrayList<>();
        checks.add(new FileCheck(newest, _ -> Manifest.read(newest)));
        for (SegmentInfo segment : manifest.segments()) {
            Path file = segment.file(folder);
            checks.add(new FileCheck(file, pace -> LogReader.verify(file, segment, manifest.forgottenTo(), pace)));
        }
        for (RunInfo run : manifest.runs()) {
            Path file = folder.run(run.id());
            checks.add(new FileCheck(file, pace -> IndexRun.verify(file, run, pace)));
        }
        return checks;
    }
}
