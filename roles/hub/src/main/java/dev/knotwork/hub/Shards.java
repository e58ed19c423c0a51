package dev.knotwork.hub;

import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.Stripes;
import dev.knotwork.protocol.relay.Rest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** A hub's links to every shard. There are none until it learns how many shards there are. */
final class Shards {
    /**
     * A busy hub takes thousands of turns a second, and looking at every shard in each would grow with the cluster. While
     * all are well, looks are therefore this far apart for each shard.
     */
    private static final long LOOK_GAP_NANOS = 20_000;

    private final List<Upstream> all = new ArrayList<>();
    private final BitSet undecided = new BitSet();
    private final Rest rest = new Rest();
    private long nextLook = Long.MIN_VALUE;
    private long nextDial;
    private long silence;
    private long outage;
    private boolean isAnyBehind;

    int count() {
        return all.size();
    }

    Upstream get(int shard) {
        return all.get(shard);
    }

    /** Links to the shards on the machines of their stripes. */
    void dial(Stripes stripes, IntFunction<Upstream> create) {
        nextLook = Long.MIN_VALUE;
        if (all.size() != stripes.shards()) {
            // Every key may have a new home. With new links, each leader is told all again.
            all.forEach(shard -> shard.dialer.dial(List.of()));
            all.clear();
            undecided.clear();
        }
        while (all.size() < stripes.shards()) {
            all.add(create.apply(all.size()));
        }
        for (int shard = 0; shard < all.size(); shard++) {
            all.get(shard).dialer.dial(stripes.membersOf(shard));
        }
    }

    /** Another member may lead a shard now. */
    void hasCandidate(int shard) {
        undecided.set(shard);
    }

    /**
     * Takes up all the new leaders together. Telling even one of them needs a search
     * of every pending key, here and on each worker, and a cut changes the leaders of a hundred shards. Returns when to call it again.
     *
     * @param repeat is given the shards that have new leaders
     */
    long chooseLeaders(Loop loop, Consumer<BitSet> repeat) {
        return undecided.isEmpty() ? Long.MAX_VALUE : rest.runOrPutOff(loop, () -> chooseNow(repeat));
    }

    /** The same, even while it rests. */
    void chooseNow(Consumer<BitSet> repeat) {
        BitSet changed = new BitSet();
        undecided.stream().filter(shard -> all.get(shard).choose()).forEach(changed::set);
        undecided.clear();
        if (!changed.isEmpty()) {
            repeat.accept(changed);
        }
    }

    void tellAll(Message message) {
        all.forEach(shard -> shard.send(message, 0));
    }

    /** Replaces every link with a new one. */
    void redial() {
        all.forEach(shard -> shard.dialer.redial());
    }

    /** The longest {@link Upstream#silence} of any, as of the last {@link #tick}. */
    long silence() {
        return silence;
    }

    /** The same for {@link Upstream#outage}. */
    long outage() {
        return outage;
    }

    /** The same for {@link Upstream#isBehind}. */
    boolean isAnyBehind() {
        return isAnyBehind;
    }

    /** Opens the links that are missing, and looks how the shards are. Returns when to call it again. */
    long tick(long now) {
        if (now >= nextLook || now >= nextDial) {
            nextDial = Long.MAX_VALUE;
            silence = 0;
            outage = 0;
            isAnyBehind = false;
            for (Upstream shard : all) {
                nextDial = Math.min(nextDial, shard.dialer.tick(now));
                silence = Math.max(silence, shard.silence(now));
                outage = Math.max(outage, shard.outage(now));
                isAnyBehind |= shard.isBehind();
            }
            boolean well = outage == 0 && silence < FailureTimes.LATE_NANOS && !isAnyBehind;
            nextLook = well ? now + all.size() * LOOK_GAP_NANOS : now;
        }
        return nextDial;
    }
}
