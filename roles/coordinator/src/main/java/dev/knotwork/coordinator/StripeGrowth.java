package dev.knotwork.coordinator;

import dev.knotwork.coordinator.forget.Leaders;
import dev.knotwork.coordinator.growth.Filler;
import dev.knotwork.coordinator.growth.Growth;
import dev.knotwork.coordinator.growth.Repeater;
import dev.knotwork.coordinator.growth.Repeater.Next;
import dev.knotwork.coordinator.growth.ShardCopy;
import dev.knotwork.protocol.Stripes;
import dev.knotwork.store.forget.Marks;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One machine's part in a cluster's {@link Growth}. */
final class StripeGrowth implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(StripeGrowth.class);
    private static final long PAGE_BYTES = 8 << 20;
    private static final String NOT_YET = "A new stripe is not in use yet";

    private final CoordinatorConfig config;
    private final Stripes stripes;
    private final Supplier<Stripes> whereabouts;
    private final int stripe;
    private final StripeFile file;
    private final Map<Integer, ShardReplica> replicas;
    private final Map<Integer, Filler> fillers = new ConcurrentHashMap<>();
    private final List<Repeater> threads = new ArrayList<>();

    /** How many stripes are in use, at least. */
    private volatile int inUse;

    StripeGrowth(
            CoordinatorConfig config,
            Supplier<Stripes> whereabouts,
            StripeFile file,
            Map<Integer, ShardReplica> replicas) {
        this.config = config;
        this.whereabouts = whereabouts;
        this.stripes = config.stripes();
        this.stripe = stripes.stripeOf(config.advertised());
        this.file = file;
        this.replicas = replicas;
        inUse = stripe == 0 || file.isInUse() ? stripe + 1 : 0;
    }

    /** Fills this machine's stripe, unless it is known to be in use. */
    void fill() {
        if (!isConfirmed()) {
            Leaders leaders = leaders();
            threads.add(new Repeater("await-use", NOT_YET, () -> awaitUse(leaders)));
            for (int shard : stripe == 0 ? List.<Integer>of() : stripes.shardsOf(stripe)) {
                Filler filler = new Filler(shard, leaders(), () -> inUse, () -> copyOf(shard));
                fillers.put(shard, filler);
                threads.add(new Repeater("fill-" + shard, NOT_YET, filler));
            }
        }
    }

    /** Puts the new stripes in use once they are complete, if this member of the control group leads by then. */
    void finishWith(ControlMember control) {
        if (stripes.count() > 1) {
            Leaders leaders = leaders();
            threads.add(new Repeater("finish-growth", NOT_YET, () -> finish(control, leaders)));
        }
    }

    /**
     * The first of several stripes may be on empty folders, and its control group with it. So unless its stores show that
     * they have served, it waits until that group has put a later stripe in use, which none agrees to twice.
     */
    boolean isInUse() {
        return isConfirmed()
                || (stripe == 0
                        && replicas.values().stream().anyMatch(it -> it.marks().ticket() > 0));
    }

    private boolean isConfirmed() {
        return stripes.count() == 1 || inUse > Math.max(stripe, 1);
    }

    /** Whether a shard's leader may tell hubs that a key is absent. */
    boolean mayServe(Marks marks) {
        return isInUse() && (stripe == 0 || marks.ticket() > 0);
    }

    Optional<Growth.Progress> progress(int shard) {
        return isInUse()
                ? Optional.of(new Growth.Progress(inUse, 0, false))
                : Optional.ofNullable(fillers.get(shard)).flatMap(Filler::progress);
    }

    /** Empty unless this machine leads the shard that is asked for. */
    Optional<Growth.Fetched> fetch(Growth.Fetch fetch) throws IOException {
        if (fetch.stripe() != stripe || fetch.stores() != stripes.shardsEach()) {
            throw new IOException("it is in stripe " + (stripe + 1) + " and has " + stripes.shardsEach()
                    + " shards. Give every machine the same --shards, and list the old machines first");
        }
        Optional<ShardCopy> source = copyOf(stripes.shardsOf(stripe).get(fetch.store()));
        return source.isEmpty()
                ? Optional.empty()
                : Optional.of(new Growth.Fetched(
                        stripes.count(), source.get().slices().page(fetch.request(), PAGE_BYTES)));
    }

    private Next awaitUse(Leaders leaders) throws IOException {
        int count = Growth.inUse(leaders);
        if (count <= Math.max(stripe, 1)) {
            inUse = count;
            return Next.SOON;
        }
        file.markInUse();
        inUse = count;
        replicas.values().forEach(ShardReplica::reconsider);
        LOG.info("Stripe {} is in use", stripe + 1);
        return Next.DONE;
    }

    private Next finish(ControlMember member, Leaders leaders) throws IOException {
        int from = member.read(control -> control.stripesInUse()).orElse(0);
        if (from >= stripes.count()) {
            return Next.DONE;
        }
        List<Growth.Progress> progress = from == 0 ? List.of() : Growth.progress(leaders, from);
        if (progress.stream().anyMatch(it -> it.from() > from)) {
            throw new IOException(
                    "it was in use before, and the control group does not know that. The folders of stripe 1"
                            + " are empty or from before that time. Start its machines on the folders that they had");
        } else if (from > 0 && progress.stream().allMatch(it -> it.complete() && it.from() == from)) {
            var _ = member.await(control -> control.useStripes(stripes.count()));
        }
        return Next.SOON;
    }

    private Optional<ShardCopy> copyOf(int shard) {
        return Optional.ofNullable(replicas.get(shard)).flatMap(ShardReplica::copy);
    }

    private Leaders leaders() {
        return new Leaders(whereabouts, config.credentials());
    }

    @Override
    public void close() {
        threads.forEach(Repeater::close);
    }
}
