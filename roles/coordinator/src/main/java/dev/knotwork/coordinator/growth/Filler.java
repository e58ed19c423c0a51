package dev.knotwork.coordinator.growth;

import dev.knotwork.coordinator.forget.Leaders;
import dev.knotwork.coordinator.growth.Growth.Fetch;
import dev.knotwork.coordinator.growth.Growth.Fetched;
import dev.knotwork.coordinator.growth.Growth.Progress;
import dev.knotwork.coordinator.growth.Repeater.Next;
import dev.knotwork.protocol.Stripes;
import dev.knotwork.store.forget.Mirror;
import dev.knotwork.store.slice.Slices;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Copies a new shard's keys from their old stripe, whenever this machine leads it. See {@link Growth}. */
public final class Filler implements Repeater.Step {
    private final int shard;
    private final Stripes stripes;
    private final Leaders leaders;
    private final IntSupplier inUse;
    private final Supplier<Optional<ShardCopy>> leader;
    private volatile @Nullable Progress progress;
    private @Nullable ShardCopy copy;
    private long position;

    /**
     * @param inUse how many stripes were in use when this machine last heard, or 0 before it has
     * @param leader empty unless this machine leads the shard
     */
    public Filler(int shard, Leaders leaders, IntSupplier inUse, Supplier<Optional<ShardCopy>> leader) {
        this.shard = shard;
        this.stripes = leaders.stripes();
        this.leaders = leaders;
        this.inUse = inUse;
        this.leader = leader;
    }

    /** Empty until it has copied a first page as the leader. */
    public Optional<Progress> progress() {
        return Optional.ofNullable(progress);
    }

    @Override
    public Next take() throws IOException {
        int from = inUse.getAsInt();
        int stripe = stripes.stripeOf(shard);
        if (from > stripe) {
            return Next.DONE;
        }
        ShardCopy current = leader.get().orElse(null);
        Progress last = progress;
        if (current == null || !current.equals(copy) || (last != null && last.from() != from)) {
            copy = current;
            position = 0;
            progress = null;
        } else if (last != null && last.complete()) {
            return Next.SOON;
        }
        if (current == null || from == 0) {
            return Next.SOON;
        }
        if (!Stripes.canGrow(from, stripes.count())) {
            throw new IOException(Stripes.cannotGrow(from, stripes.count()));
        }
        Slices.Request request = current.slices().request(shard, stripes.shards(), position);
        // If this step fails, the source may have lost the part of its log that the position was in.
        position = 0;
        Fetch fetch = new Fetch(stripe % from, stripes.storeOf(shard), stripes.shardsEach(), request);
        Fetched fetched = leaders.askStripe(fetch.stripe(), fetch.store(), Growth.FETCH, fetch, Fetched.class);
        // If this shard has been put in use since this machine heard, the source's forgettings are no longer its own.
        if (fetched.stripes() != from && Growth.inUse(leaders) != from) {
            return Next.SOON;
        }
        Slices.Page page = fetched.page();
        boolean complete = page.bytesLeft() == 0 && fetched.stripes() == stripes.count();
        append(current, page.entries());
        if (complete) {
            // A ticket tells a shard that was filled, if only with nothing, from one whose folders were all swapped for
            // empty ones.
            append(current, List.of(Mirror.firstTicket()));
        }
        position = page.next();
        progress = new Progress(from, page.bytesLeft(), complete);
        return page.bytesLeft() > 0 ? Next.NOW : Next.SOON;
    }

    /** The entries of one term are applied in order and without a gap, which is what lets a later leader resume by time. */
    private void append(ShardCopy current, List<byte[]> entries) throws IOException {
        List<CompletableFuture<?>> appends = new ArrayList<>();
        for (byte[] entry : entries) {
            if (leader.get().filter(current::equals).isEmpty()) {
                throw new IOException("The lead of shard " + shard + " has moved, and its new leader goes on copying");
            }
            appends.add(current.group().append(entry));
        }
        appends.forEach(CompletableFuture::join);
    }
}
