package dev.knotwork.replication.driver;

import dev.knotwork.replication.link.Connection;
import dev.knotwork.replication.link.Connection.Op;
import dev.knotwork.replication.link.RaftCodec;
import dev.knotwork.replication.raft.Entry;
import dev.knotwork.replication.raft.Message.Append;
import dev.knotwork.replication.raft.Message.Envelope;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries one member's messages to one peer, on its own thread and link. Replies come by the peer's link. Raft limits
 * how much data waits here, and repeats whatever is dropped.
 */
final class Sender {
    /** Gives an entry's data, or null if the entry has left the log. */
    interface Source {
        byte @Nullable [] dataOf(Entry entry);
    }

    private static final Logger LOG = LoggerFactory.getLogger(Sender.class);
    private static final int RETRY_MILLIS = 50;

    /** A link that only writes would not notice for minutes that it is dead, so it asks for an answer this often. */
    private static final long PING_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final MemberContext context;
    private final int seat;
    private final Source source;
    private final Verdicts verdicts;
    private final BlockingQueue<Optional<Envelope>> queue = new LinkedBlockingQueue<>();
    private volatile @Nullable Connection link;
    private volatile boolean closed;
    private long answeredNanos;

    Sender(MemberContext context, int seat, Source source, Verdicts verdicts) {
        this.verdicts = verdicts;
        this.context = context;
        this.seat = seat;
        this.source = source;
    }

    void send(Envelope envelope) {
        queue.add(Optional.of(envelope));
    }

    void close() {
        closed = true;
        queue.add(Optional.empty());
        hangUp();
    }

    void run() throws InterruptedException {
        List<Optional<Envelope>> batch = new ArrayList<>();
        while (!closed) {
            batch.add(queue.take());
            queue.drainTo(batch);
            // An old link may have died unseen, so then a new one is tried at once.
            boolean old = link != null;
            if (!deliver(batch) && !(old && deliver(batch))) {
                Thread.sleep(RETRY_MILLIS);
            }
            batch.clear();
        }
        hangUp();
    }

    private boolean deliver(List<Optional<Envelope>> batch) {
        if (closed) {
            return true;
        }
        try {
            Connection to = link;
            if (to == null) {
                to = context.transport().connect(seat);
                link = to;
                answeredNanos = System.nanoTime();
            }
            to.hold();
            for (Optional<Envelope> queued : batch) {
                Envelope envelope = queued.map(this::withData).orElse(null);
                if (envelope != null) {
                    to.request(Op.MESSAGE, context.name(), envelope.cluster());
                    RaftCodec.write(envelope, to, context.packing());
                    verdicts.own().write(to.out);
                }
            }
            if (System.nanoTime() - answeredNanos > PING_NANOS) {
                context.request(to, Op.PING);
                to.awaitReply();
                answeredNanos = System.nanoTime();
            }
            to.flush();
            to.rest();
            return true;
        } catch (IOException e) {
            LOG.debug(
                    "Cannot send {} to {}: {}", context.name(), context.seats().address(seat), e.toString());
            hangUp();
            return false;
        }
    }

    /** The copies share the data, and keep it even if the log drops it from memory meanwhile. */
    private @Nullable Envelope withData(Envelope envelope) {
        if (!(envelope.message() instanceof Append append)
                || append.entries().isEmpty()
                || append.entries().getFirst().headerOnly) {
            return envelope;
        }
        List<Entry> entries = new ArrayList<>();
        for (Entry entry : append.entries()) {
            byte[] data = source.dataOf(entry);
            if (data == null) {
                return null;
            }
            entries.add(new Entry(entry.term, entry.index, data));
        }
        return new Envelope(envelope.cluster(), envelope.term(), envelope.incarnations(), append.with(entries));
    }

    private void hangUp() {
        Connection current = link;
        link = null;
        if (current != null) {
            current.close();
        }
    }
}
