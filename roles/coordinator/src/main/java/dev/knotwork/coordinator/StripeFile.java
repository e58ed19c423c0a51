package dev.knotwork.coordinator;

import dev.knotwork.KnotworkException;
import dev.knotwork.replication.folder.Disk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;

/**
 * Says which stripe a coordinator's folder belongs to. Under any other layout its stores would be asked for keys that
 * they never held, and would call them absent. The folders of a cluster with one stripe have no such file.
 */
final class StripeFile {
    private final Path file;
    private final int stripe;
    private final int count;
    private boolean current;

    /** Refuses a folder that belongs elsewhere, and changes nothing. */
    StripeFile(Path dir, int stripe, int count) throws IOException {
        this.file = dir.resolve("stripe");
        this.stripe = stripe;
        this.count = count;
        if (Files.exists(file)) {
            Properties fields = Disk.readFields(file);
            check(Integer.parseInt(fields.getProperty("stripe")), Integer.parseInt(fields.getProperty("count")));
        } else if (count == 1 || Files.exists(dir.resolve("control"))) {
            check(0, 1);
        }
    }

    private void check(int heldStripe, int heldCount) {
        current = heldCount == count;
        if (heldStripe != stripe || !current) {
            throw new KnotworkException(file.getParent() + " belongs to stripe " + (heldStripe + 1) + " of " + heldCount
                    + ", but this machine is in stripe " + (stripe + 1) + " of " + count
                    + ". Give the same --stripes and --cluster as before.");
        }
    }

    /** Call it with the folder locked, before any group takes part. */
    synchronized void write() throws IOException {
        if (!current) {
            Disk.writeFields(file, Map.of("stripe", stripe, "count", count));
            current = true;
        }
    }
}
