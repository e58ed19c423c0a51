package dev.knotwork.faults.workload;

import dev.knotwork.faults.record.Recorder;
import java.nio.file.Path;

/**
 * An argument of every function.
 *
 * @param salt keeps this load's calls apart from any that the cluster has saved before
 * @param slots how many the cluster had when the load began
 * @param dir where functions record what they see, on whichever machine they run
 */
public record World(long salt, int slots, String dir) {
    public static World parse(String text) {
        String[] parts = text.split(" ", 3);
        return new World(Long.parseLong(parts[0]), Integer.parseInt(parts[1]), parts[2]);
    }

    public String text() {
        return salt + " " + slots + " " + dir;
    }

    Recorder recorder() {
        return new Recorder(Path.of(dir));
    }
}
