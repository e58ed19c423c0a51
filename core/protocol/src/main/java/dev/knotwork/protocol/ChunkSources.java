package dev.knotwork.protocol;

import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import org.jspecify.annotations.Nullable;

/**
 * Spreads a worker's reads of chunks over its own hub and the coordinators' built-in hubs.
 *
 * <p>When many workers need the same large values, the limit is the network of the machines that send them. With
 * separate hubs, the built-in ones have no workers, and any of them may serve a chunk, since the reader checks it
 * against its digest. So a worker that reads a lot opens a link to each, for as long as it does.
 *
 * <p>A chunk has one such spare source, chosen by its key, so that each coordinator fetches and caches only its share.
 * Reads wait in a queue here. Each source has a small window, and takes the oldest read that it may when it has
 * answered one. A busy source therefore gets fewer, and a hub's small messages never wait behind much content.
 *
 * <p>The worker's own hub has the last word: it gets every read that a spare source has not answered in time, and only
 * it can say that a chunk is missing. Only the loop's thread may use this class.
 */
final class ChunkSources {
    /** A handshake with every coordinator does not pay until a worker has read this much without a long break. */
    static final long SPREAD_AFTER_BYTES = 32 << 20;

    private static final long BREAK_NANOS = 30_000_000_000L;
    private static final long OVERDUE_NANOS = 3_000_000_000L;
    private static final long AVOID_NANOS = 10_000_000_000L;

    /** How many reads a worker may have out at its own hub, while it has spare sources. */
    private static final int OWN_WINDOW = 8;

    /** The same at a coordinator, which serves every worker, and whose network also carries replication. */
    private static final int SPARE_WINDOW = 1;

    private static final class Spare {
        final Address address;
        final SequencedSet<Key> queued = new LinkedHashSet<>();
        final Map<Key, Long> askedAt = new HashMap<>();

        @Nullable
        Link link;

        boolean open;
        long avoidUntil;

        Spare(Address address) {
            this.address = address;
        }
    }

    private final Loop loop;
    private final Uplink uplink;
    private final List<Spare> spares = new ArrayList<>();
    private final SequencedSet<Key> queued = new LinkedHashSet<>();
    private final SequencedMap<Key, Long> askedOfOwnAt = new LinkedHashMap<>();
    private long bytesRead;
    private long lastReadAt;

    ChunkSources(Loop loop, Uplink uplink) {
        this.loop = loop;
        this.uplink = uplink;
    }

    void learn(NodeMessage.Directory directory) {
        List<Address> idle = new ArrayList<>(directory.stripes().machines());
        idle.removeAll(directory.hubs());
        if (!idle.equals(spares.stream().map(spare -> spare.address).toList())) {
            spares.forEach(this::drop);
            spares.clear();
            idle.forEach(address -> spares.add(new Spare(address)));
        }
    }

    /** Takes charge of a read, or returns false if it should go straight to the worker's own hub. */
    boolean take(Key key) {
        if (spares.isEmpty() || bytesRead < SPREAD_AFTER_BYTES || askedOfOwnAt.containsKey(key)) {
            return false;
        }
        Spare spare = spareFor(key);
        if (spare.link == null && loop.now() >= spare.avoidUntil) {
            spare.link = loop.connect(spare.address, new Hello(Hello.Role.READER, uplink.name(), Hello.HUB));
        }
        if (spares.stream().noneMatch(each -> each.open)) {
            return false;
        }
        if (!spare.askedAt.containsKey(key)) {
            queued.add(key);
            spare.queued.add(key);
            fill(spare);
            fillOwn();
        }
        return true;
    }

    /** A read has ended, with so many bytes. */
    void end(Key key, int bytes) {
        bytesRead += bytes;
        lastReadAt = loop.now();
        askedOfOwnAt.remove(key);
        if (!spares.isEmpty()) {
            Spare spare = spareFor(key);
            queued.remove(key);
            spare.queued.remove(key);
            spare.askedAt.remove(key);
            fill(spare);
            fillOwn();
        }
    }

    void opened(Link link) {
        for (Spare spare : spares) {
            if (spare.link == link) {
                spare.open = true;
                fill(spare);
            }
        }
    }

    void closed(Link link) {
        for (Spare spare : spares) {
            if (spare.link == link) {
                drop(spare);
            }
        }
    }

    /** Gives up on sources that are slow, and on all of them after a long break. */
    void expire(long now) {
        boolean resting = now - lastReadAt >= BREAK_NANOS;
        if (resting) {
            bytesRead = 0;
        }
        for (Spare spare : spares) {
            if (spare.link != null
                    && (resting || spare.askedAt.values().stream().anyMatch(time -> now - time >= OVERDUE_NANOS))) {
                drop(spare);
            }
        }
        // Chunks that are missing must not hold the window shut.
        askedOfOwnAt.values().removeIf(time -> now - time >= OVERDUE_NANOS);
        fillOwn();
    }

    /** Hands all its reads to the worker's own hub, and leaves the source alone for a while. */
    private void drop(Spare spare) {
        if (spare.link != null) {
            spare.link.close();
        }
        spare.link = null;
        spare.open = false;
        spare.avoidUntil = loop.now() + AVOID_NANOS;
        spare.askedAt.keySet().forEach(this::askOwn);
        spare.askedAt.clear();
        List.copyOf(spare.queued).forEach(this::askOwn);
    }

    private void fill(Spare spare) {
        Link link = spare.link;
        while (link != null && spare.open && spare.askedAt.size() < SPARE_WINDOW && !spare.queued.isEmpty()) {
            Key key = spare.queued.removeFirst();
            queued.remove(key);
            spare.askedAt.put(key, loop.now());
            link.send(new KeyMessage.Watch(key), 0);
        }
    }

    private void fillOwn() {
        while (askedOfOwnAt.size() < OWN_WINDOW && !queued.isEmpty()) {
            askOwn(queued.getFirst());
        }
    }

    private void askOwn(Key key) {
        queued.remove(key);
        spareFor(key).queued.remove(key);
        askedOfOwnAt.put(key, loop.now());
        uplink.send(new KeyMessage.Watch(key), 0);
    }

    private Spare spareFor(Key key) {
        return spares.get(Math.floorMod(key.low(), spares.size()));
    }
}
