package dev.knotwork.faults.workload;

import dev.knotwork.faults.record.Recorder;
import java.nio.file.Path;

/**
 * An argument of every function.
 *
 * @param salt keeps this load's calls apart from any that the cluster has saved before
 * @param dir where functions record what they see, on whichever machine they run
 */
public record World(long salt, String dir) {
    public static World parse(String text) {
        String[] parts = text.split(" ", 2);
        return new World(Long.parseLong(parts[0]), parts[1]);
    }

    public String text() {
        return salt + " " + dir;
    }

    Recorder recorder() {
        return new Recorder(Path.of(dir));
    }
}
