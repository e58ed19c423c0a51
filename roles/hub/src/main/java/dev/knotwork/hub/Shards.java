package dev.knotwork.hub;

import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.Stripes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;

/** A hub's links to every shard. There are none until it learns how many shards there are. */
final class Shards {
    private final List<Upstream> all = new ArrayList<>();

    int count() {
        return all.size();
    }

    Upstream get(int shard) {
        return all.get(shard);
    }

    /** Links to the shards on the machines of their stripes. */
    void dial(Stripes stripes, IntFunction<Upstream> create) {
        if (all.size() != stripes.shards()) {
            // Every key may have a new home. With new links, each leader is told all again.
            all.forEach(shard -> shard.dialer.dial(List.of()));
            all.clear();
        }
        while (all.size() < stripes.shards()) {
            all.add(create.apply(all.size()));
        }
        for (int shard = 0; shard < all.size(); shard++) {
            all.get(shard).dialer.dial(stripes.membersOf(shard));
        }
    }

    void tellAll(Message message) {
        all.forEach(shard -> shard.send(message, 0));
    }

    /** Replaces every link with a new one. */
    void redial() {
        all.forEach(shard -> shard.dialer.redial());
    }

    /** The longest of some time over all the shards. */
    long longest(ToLongFunction<Upstream> time) {
        long longest = 0;
        for (Upstream shard : all) {
            longest = Math.max(longest, time.applyAsLong(shard));
        }
        return longest;
    }

    /** Opens the links that are missing. Returns when to call it again. */
    long tick(long now) {
        long next = Long.MAX_VALUE;
        for (Upstream shard : all) {
            next = Math.min(next, shard.dialer.tick(now));
        }
        return next;
    }
}
