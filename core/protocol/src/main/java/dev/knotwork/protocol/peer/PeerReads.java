package dev.knotwork.protocol.peer;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Content;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A worker's reads of chunks. Each waits in its home's queue, and a home has only a few out at a time, so that a slow one
 * holds up little. While few are out in all, the hub takes from the longest queue. So it makes up for peers that are slow
 * or still being dialled, and is spared while they keep the worker's network busy. Only the loop's thread may use it.
 */
final class PeerReads {
    /** A group has from this many members to twice as many, on average. Each has links to all the others. */
    private static final int GROUP_SIZE = 24;

    /** How many reads may be out at each peer. */
    private static final int PEER_WINDOW = 4;

    /** The same at the hub. It is 4 MB, which keeps a link busy over a round trip of 15 ms. */
    private static final int HUB_WINDOW = 16;

    private static final class Read {
        final List<Consumer<CompletableFuture<byte[]>>> readers = new ArrayList<>(1);

        /** The hub has been asked, and has the last word. */
        boolean atHub;
    }

    private final Loop loop;
    private final ChunkStore cluster;
    private final Hello hello;
    private final Map<Key, Read> reads = new LinkedHashMap<>();
    private final Map<Address, GroupPeer> peers = new LinkedHashMap<>();
    private final Map<Link, GroupPeer> dialled = new HashMap<>();
    private GroupPeer self = new GroupPeer(new Address("", 0));

    PeerReads(Loop loop, ChunkStore cluster, String name) {
        this.loop = loop;
        this.cluster = cluster;
        hello = new Hello(Hello.Role.READER, name, Hello.PEER);
    }

    /** Takes this worker's group from a roster. */
    void regroup(Address own, List<Address> roster) {
        if (!own.equals(self.address)) {
            self = new GroupPeer(own);
        }
        long groupBits = Integer.highestOneBit(Math.max(1, roster.size() / GROUP_SIZE)) - 1L;
        long group = GroupPeer.hashOf(own) & groupBits;
        Map<Address, GroupPeer> former = new HashMap<>(peers);
        peers.clear();
        for (Address address : roster) {
            if (!address.equals(own) && (GroupPeer.hashOf(address) & groupBits) == group) {
                GroupPeer known = former.remove(address);
                peers.put(address, known == null ? new GroupPeer(address) : known);
            }
        }
        former.values().forEach(GroupPeer::hangUp);
        requeue();
    }

    /**
     * @param forPeer a peer waits for it, so it goes straight to the hub
     * @param reader is given how the read has ended
     */
    void read(Key key, boolean forPeer, Consumer<CompletableFuture<byte[]>> reader) {
        boolean isNew = !reads.containsKey(key);
        reads.computeIfAbsent(key, _ -> new Read()).readers.add(reader);
        if (forPeer) {
            askHub(key);
        } else if (isNew) {
            enqueue(key);
            fill();
        }
    }

    void opened(Link link) {
        GroupPeer peer = peerAt(link);
        if (peer != null) {
            peer.open = true;
            fill();
        }
    }

    void received(Link link, KeyMessage.Saved saved) {
        GroupPeer peer = peerAt(link);
        if (peer == null || peer.askedAt.remove(saved.key()) == null) {
            return;
        }
        if (Content.matches(saved.key(), saved.value())) {
            peer.answered();
            end(saved.key(), CompletableFuture.completedFuture(saved.value()));
        } else {
            giveUp(peer);
        }
    }

    void closed(Link link) {
        GroupPeer peer = peerAt(link);
        dialled.remove(link);
        if (peer != null) {
            giveUp(peer);
        }
    }

    /** Gives up on the peers that are slow or silent. */
    void expire(long now) {
        for (GroupPeer peer : peers.values()) {
            if (peer.isOverdue(now)) {
                giveUp(peer);
            }
        }
        // Chunks that are missing must not hold the window shut.
        self.askedAt.values().removeIf(time -> now - time >= GroupPeer.OVERDUE_NANOS);
        fill();
    }

    private @Nullable GroupPeer peerAt(Link link) {
        GroupPeer peer = dialled.get(link);
        return peer != null && peer.link == link ? peer : null;
    }

    /** What it was asked goes to the hub, so that no read waits out one peer after another. */
    private void giveUp(GroupPeer peer) {
        List<Key> asked = List.copyOf(peer.askedAt.keySet());
        peer.failed(loop.now());
        asked.forEach(this::askHub);
        requeue();
    }

    /** Finds a home again for every read that nobody has been asked for. */
    private void requeue() {
        Map<Key, Read> waiting = new LinkedHashMap<>(reads);
        self.queued.clear();
        for (GroupPeer peer : peers.values()) {
            peer.queued.clear();
            peer.askedAt.keySet().forEach(waiting::remove);
        }
        waiting.forEach((key, read) -> {
            if (!read.atHub) {
                enqueue(key);
            }
        });
        fill();
    }

    private void enqueue(Key key) {
        long now = loop.now();
        GroupPeer home = self;
        for (GroupPeer peer : peers.values()) {
            if (!peer.isAvoided(now) && peer.score(key) > home.score(key)) {
                home = peer;
            }
        }
        home.queued.add(key);
        if (home != self && home.link == null) {
            home.link = loop.connect(home.address, hello);
            home.dialledAt = now;
            dialled.put(home.link, home);
        }
    }

    /** Sends as many reads as the windows allow. */
    private void fill() {
        int out = 0;
        List<GroupPeer> behind = new ArrayList<>();
        for (GroupPeer peer : peers.values()) {
            Link link = peer.link;
            while (link != null && peer.open && peer.askedAt.size() < PEER_WINDOW && !peer.queued.isEmpty()) {
                Key key = peer.queued.removeFirst();
                if (isUnasked(key)) {
                    peer.askedAt.put(key, loop.now());
                    link.send(new KeyMessage.Watch(key), 0);
                }
            }
            out += peer.askedAt.size();
            if (!peer.queued.isEmpty()) {
                behind.add(peer);
            }
        }
        while (self.askedAt.size() < HUB_WINDOW && !self.queued.isEmpty()) {
            askHub(self.queued.removeFirst());
        }
        while (self.askedAt.size() + out < HUB_WINDOW && !behind.isEmpty()) {
            GroupPeer slowest = Collections.max(behind, Comparator.comparingInt(peer -> peer.queued.size()));
            askHub(slowest.queued.removeFirst());
            behind.removeIf(peer -> peer.queued.isEmpty());
        }
    }

    /** A key stays in its queue when a peer's request for it takes it to the hub. */
    private boolean isUnasked(Key key) {
        Read read = reads.get(key);
        return read != null && !read.atHub;
    }

    private void askHub(Key key) {
        Read read = reads.get(key);
        if (read != null && !read.atHub) {
            read.atHub = true;
            self.askedAt.put(key, loop.now());
            CompletableFuture<byte[]> chunk = cluster.read(key);
            var _ = chunk.whenCompleteAsync((_, _) -> end(key, chunk), loop);
        }
    }

    private void end(Key key, CompletableFuture<byte[]> outcome) {
        self.askedAt.remove(key);
        Read read = reads.remove(key);
        if (read != null) {
            read.readers.forEach(reader -> reader.accept(outcome));
        }
        fill();
    }
}
