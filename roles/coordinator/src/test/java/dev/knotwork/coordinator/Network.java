package dev.knotwork.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.FrameDraft;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.protocol.Pulse;
import dev.knotwork.protocol.Wire;
import dev.knotwork.protocol.WireReader;
import dev.knotwork.protocol.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Endpoints on one thread and a made-up clock. Every message takes the same time, whatever its patience. */
final class Network {
    static final long MILLI = 1_000_000;
    private static final long LATENCY = MILLI / 2;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
    private final Map<String, Node> listeners = new HashMap<>();
    private final Set<Node> stirred = new LinkedHashSet<>();
    private long order;

    long now;

    /** Hears every message that is sent, with the link that it is sent on. */
    BiConsumer<Link, Message> tap = (link, message) -> {};

    /** The messages that have been sent in a hurry. */
    final List<Message> hurried = new ArrayList<>();

    /** Messages that are sent together arrive as one frame, as a benchmark needs. */
    boolean framed;

    /** Links that cannot be opened. */
    Predicate<Hello> cut = hello -> false;

    private record Event(long at, long order, Runnable action) {}

    Node start(Function<Loop, Endpoint> factory) {
        Node node = new Node();
        node.endpoint = factory.apply(node);
        node.execute(() -> {});
        return node;
    }

    Node listen(Address address, int service, Function<Loop, Endpoint> factory) {
        Node node = start(factory);
        alias(address, service, node);
        return node;
    }

    void alias(Address address, int service, Node node) {
        listeners.put(address + "/" + service, node);
    }

    Node nodeOf(Link link) {
        return ((End) link).owner;
    }

    void after(long nanos, Runnable action) {
        events.add(new Event(now + nanos, order++, action));
    }

    void run(long millis) {
        long end = now + millis * MILLI;
        while (!events.isEmpty() && events.peek().at() <= end) {
            now = events.peek().at();
            while (!events.isEmpty() && events.peek().at() == now) {
                events.poll().action().run();
            }
            List<Node> turn = List.copyOf(stirred);
            stirred.clear();
            turn.forEach(Node::tick);
        }
        now = end;
    }

    final class Node implements Loop {
        private final List<End> ends = new ArrayList<>();
        private long wake = -1;
        private boolean dead;
        private boolean cutOff;
        Endpoint endpoint;
        Pulse pulse = Pulse.SOUND;

        /** Since when its heartbeats have been lost. */
        private long mutedAt = Long.MAX_VALUE;

        /** The one node that misses them, or null for all. */
        private Node mutedTo;

        /** Whether the links to it count as backed up. */
        boolean isBehind;

        /** Real time, which includes this network's own cost of sending. */
        long spentNanos;

        @Override
        public long now() {
            return now;
        }

        @Override
        public Pulse pulse() {
            return pulse;
        }

        @Override
        public void execute(Runnable task) {
            post(0, task);
        }

        @Override
        public Link connect(Address address, Hello hello) {
            Node target = listeners.get(address + "/" + hello.service());
            End near = new End(this, hello);
            if (target == null || target.dead || cut.test(hello)) {
                near.shut(LATENCY);
                return near;
            }
            End far = new End(target, hello);
            near.peer = far;
            far.peer = near;
            post(LATENCY, () -> endpoint.opened(near));
            target.post(LATENCY, () -> target.endpoint.opened(far));
            return near;
        }

        void mute() {
            muteTo(null);
        }

        void muteTo(Node other) {
            mutedAt = now;
            mutedTo = other;
        }

        /** It does nothing more, but its heartbeats go on. */
        void hang() {
            dead = true;
        }

        /** Its links stay open, and it does nothing more. */
        void freeze() {
            mute();
            dead = true;
        }

        /** Others find its machine unreachable. Closing their links is left to the test. */
        void cutOff() {
            mute();
            cutOff = true;
        }

        void unmute() {
            mutedAt = Long.MAX_VALUE;
        }

        void kill() {
            dead = true;
            ends.forEach(End::close);
        }

        void post(long delay, Runnable task) {
            after(delay, () -> {
                if (!dead) {
                    stirred.add(this);
                    long start = System.nanoTime();
                    task.run();
                    spentNanos += System.nanoTime() - start;
                }
            });
        }

        private void tick() {
            long start = System.nanoTime();
            long next = dead ? Long.MAX_VALUE : endpoint.tick(now);
            spentNanos += System.nanoTime() - start;
            assertThat(next).as("when a loop asks to be woken").isGreaterThan(now);
            if (next != Long.MAX_VALUE && (next < wake || wake <= now)) {
                wake = next;
                post(next - now, () -> {});
            }
        }
    }

    private final class End implements Link {
        private final Node owner;
        private final Hello hello;
        private final MessageBatch batch = new MessageBatch();
        private WireWriter frame;
        private End peer;
        private boolean closed;
        private long patience;

        End(Node owner, Hello hello) {
            this.owner = owner;
            this.hello = hello;
            owner.ends.add(this);
        }

        @Override
        public Hello hello() {
            return hello;
        }

        @Override
        public void send(Message message, long patienceNanos) {
            if (!closed) {
                tap.accept(this, message);
                if (FrameDraft.isHurried(patienceNanos)) {
                    hurried.add(message);
                }
                Wire.write(message, frame(patienceNanos));
            }
        }

        @Override
        public void sendEncoded(byte[] bytes, int start, int end, long patienceNanos) {
            if (framed && !closed) {
                frame(patienceNanos).append(bytes, start, end);
            } else {
                Link.super.sendEncoded(bytes, start, end, patienceNanos);
            }
        }

        private WireWriter frame(long patienceNanos) {
            if (frame == null || !framed) {
                WireWriter fresh = new WireWriter(0);
                frame = fresh;
                after(0, () -> frame = null);
                peer.owner.post(LATENCY, () -> peer.deliver(fresh, patienceNanos));
            }
            return frame;
        }

        @Override
        public long patience() {
            return patience;
        }

        /** Heartbeats are taken for granted, until the other end's node is muted. */
        @Override
        public long quietNanos() {
            return peer == null || (peer.owner.mutedTo != null && peer.owner.mutedTo != owner)
                    ? 0
                    : Math.max(0, now - peer.owner.mutedAt);
        }

        @Override
        public long unreachableNanos() {
            return peer != null && peer.owner.cutOff ? quietNanos() : 0;
        }

        @Override
        public boolean isBackedUp() {
            return peer != null && peer.owner.isBehind;
        }

        @Override
        public void pace(long nanos) {}

        @Override
        public void close() {
            if (!closed) {
                shut(LATENCY);
                peer.owner.post(LATENCY, () -> peer.shut(0));
            }
        }

        private void deliver(WireWriter sent, long patienceNanos) {
            for (WireReader in = new WireReader(sent.array(), 0, sent.size()); !closed && in.hasMore(); ) {
                patience = patienceNanos;
                batch.read(in);
                owner.endpoint.received(this, batch);
            }
        }

        private void shut(long delay) {
            if (!closed) {
                closed = true;
                owner.post(delay, () -> owner.endpoint.closed(this, "closed"));
            }
        }
    }
}
