package dev.knotwork.coordinator.growth;

import dev.knotwork.coordinator.forget.Leaders;
import dev.knotwork.protocol.Stripes;
import dev.knotwork.store.slice.Slices;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * The questions that machines ask each other while a cluster gains stripes.
 *
 * <p>The control group records how many stripes are <em>in use</em>, starting at one. A stripe beyond those serves
 * nobody, and each of its shards copies its slice from the stripe in use that holds it. The old machines go on saving
 * meanwhile. Once they are restarted with the new number of stripes, they refuse the keys that have moved, and their
 * folders refuse the old number for good. A copy that reaches the end of such a source is therefore complete. When all
 * are, the control leader records the new number, and the new shards serve.
 *
 * <p>No step needs the operator's command to be running, and any machine may fail at any point. A new cluster forms in
 * the same way, with nothing to copy.
 */
public final class Growth {
    /** Asks the control leader how many stripes are in use. */
    public static final String IN_USE = "stripes";

    /** Asks a new shard's leader for its {@link Progress}. */
    public static final String PROGRESS = "progress";

    /** Sends a {@link Fetch} to an old shard's leader, which answers with {@link Fetched}. */
    public static final String FETCH = "fetch";

    /** The request and the layout that it assumes. */
    public record Fetch(int stripe, int store, int stores, Slices.Request request) {}

    /** @param stripes how many the source was started with */
    public record Fetched(int stripes, Slices.Page page) {}

    /**
     * @param from how many stripes were in use, which says where the copy came from
     * @param bytesLeft how much of the source's log was yet to read
     * @param complete the source can gain nothing more of this shard's
     */
    public record Progress(int from, long bytesLeft, boolean complete) {}

    private Growth() {}

    public static int inUse(Leaders leaders) throws IOException {
        return leaders.askControl(IN_USE, Integer.class);
    }

    /** That of each shard on the stripes that are not in use. */
    public static List<Progress> progress(Leaders leaders, int inUse) throws IOException {
        Stripes stripes = leaders.stripes();
        List<Progress> all = new ArrayList<>();
        for (int shard = 0; shard < stripes.shards(); shard++) {
            if (stripes.stripeOf(shard) >= inUse) {
                all.add(leaders.askShard(shard, PROGRESS, "", Progress.class));
            }
        }
        return all;
    }
}
