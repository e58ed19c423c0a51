package dev.knotwork.coordinator;

import dev.knotwork.KnotworkException;
import dev.knotwork.protocol.Stripes;
import dev.knotwork.replication.folder.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;

/**
 * Says which stripe a coordinator's folder belongs to. Under any other layout its stores would be asked for keys that
 * they never held, and would call them absent. The number of stripes may rise, but never fall, since the keys that moved
 * are saved elsewhere from then on. The folders of a cluster with one stripe have no such file.
 */
final class StripeFile {
    private final Path file;
    private final int stripe;
    private final int count;
    private int heldCount;
    private boolean inUse;

    /** Refuses a folder that belongs elsewhere, and changes nothing. */
    StripeFile(Path dir, int stripe, int count) throws IOException {
        this.file = dir.resolve("stripe");
        this.stripe = stripe;
        this.count = count;
        if (Files.exists(file)) {
            Properties fields = read();
            heldCount = Integer.parseInt(fields.getProperty("count"));
            inUse = Boolean.parseBoolean(fields.getProperty("inUse"));
            check(Integer.parseInt(fields.getProperty("stripe")));
        } else if (count == 1 || Files.exists(dir.resolve("control"))) {
            heldCount = 1;
            check(0);
        }
    }

    private Properties read() {
        try {
            return Disk.readFields(file);
        } catch (IOException e) {
            throw new KnotworkException(
                    "Cannot read " + file + " (" + e
                            + "). If this is the right folder, remove that file and start again.",
                    e);
        }
    }

    private void check(int heldStripe) {
        if (heldStripe != stripe) {
            throw new KnotworkException(file.getParent() + " belongs to stripe " + (heldStripe + 1) + " of " + heldCount
                    + ", but this machine is in stripe " + (stripe + 1) + " of " + count
                    + ". List the machines in the same order as before, or choose an empty folder.");
        }
        if (heldCount != count && !Stripes.canGrow(heldCount, count)) {
            throw new KnotworkException(file.getParent() + " is refused. " + Stripes.cannotGrow(heldCount, count));
        }
    }

    /** Whether the control group has said that this stripe is in use, which it then is for good. */
    boolean isInUse() {
        return inUse;
    }

    /** Call it with the folder locked, before any group takes part. */
    void bringUpToDate() throws IOException {
        if (heldCount != count) {
            write();
        }
    }

    void markInUse() throws IOException {
        inUse = true;
        write();
    }

    private void write() throws IOException {
        Disk.writeFields(file, Map.of("stripe", stripe, "count", count, "inUse", inUse));
        heldCount = count;
    }
}
