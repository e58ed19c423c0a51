package dev.knotwork.worker;

import dev.knotwork.protocol.Absence;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.CensusResponder;
import dev.knotwork.protocol.Chunks;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.protocol.NodeMessage;
import dev.knotwork.protocol.Uplink;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.protocol.peer.PeerChunks;
import dev.knotwork.worker.call.Printing;
import dev.knotwork.worker.core.DoorPermits;
import dev.knotwork.worker.core.Scheduler;
import dev.knotwork.worker.restart.Restart;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker: the {@link Scheduler}'s decisions, carried out on real threads by a {@link SlotEngine}. */
public final class Worker implements Endpoint {
    private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

    /** After this long without a message about a key, a pause for a census is unlikely to delay a call. */
    private static final long IDLE_NANOS = 500_000_000;

    private final Loop loop;
    private final Uplink uplink;
    private final Chunks chunks;
    private final @Nullable PeerChunks peers;
    private final Scheduler scheduler;
    private final CensusResponder census;
    private long lastWorkAt;
    private boolean hasWork;
    private int maxCrashes;
    private Runnable vacate = () -> {};
    private Consumer<NodeMessage.StartMain> mains = _ -> {};
    private final Absence hub = new Absence("link to a hub", LOG::warn, LOG::info);

    /** @param network null if it shares no content with other workers */
    public Worker(Loop loop, WorkerConfig config, @Nullable PeerNetwork network) {
        this.loop = loop;
        census = new CensusResponder(loop);
        Hello hello = new Hello(Hello.Role.WORKER, config.name(), Hello.HUB);
        uplink = new Uplink(
                loop, hello, config.cluster(), ThreadLocalRandom.current().nextLong());
        chunks = new Chunks(loop, uplink);
        peers = network == null
                ? null
                : network.start(own -> new PeerChunks(
                        own, chunks, config.name(), network::listen, news -> loop.execute(() -> uplink.send(news, 0))));
        scheduler = new Scheduler(
                loop,
                uplink,
                config.batching(),
                config.local(),
                made -> new SlotEngine(
                        loop,
                        chunks,
                        peers,
                        made,
                        config,
                        () -> maxCrashes,
                        new DoorPermits(message -> uplink.send(message, 0))));
        Printing.capture();
    }

    /** Says what to do when an operator drains this worker from afar. It runs on the loop's thread. */
    public void onVacate(Runnable action) {
        vacate = action;
    }

    /** See {@link Uplink#addresses}. */
    public List<Address> addresses() {
        return uplink.addresses();
    }

    /** Says who starts the {@code main} of a submitted run. It runs on the loop's thread. */
    public void onMain(Consumer<NodeMessage.StartMain> host) {
        mains = host;
    }

    /** See {@link Scheduler#drain}. Call it on the loop's thread. */
    public void drain(Duration limit, Runnable then) {
        scheduler.drain(limit.toNanos(), then);
    }

    @Override
    public void opened(Link link) {
        if (isForReading(link)) {
            chunks.sourceOpened(link);
            return;
        }
        hub.present(loop.now());
        scheduler.opened(link);
        if (peers != null) {
            peers.repeat();
        }
    }

    @Override
    public void received(Link link, MessageBatch batch) {
        if (isForReading(link)) {
            Endpoint.super.received(link, batch);
            return;
        }
        for (int i = 0; i < batch.size() && !hasWork; i++) {
            hasWork = batch.kind(i) != MessageBatch.NO_KEY;
        }
        scheduler.received(batch, message -> received(link, message));
    }

    @Override
    public void received(Link link, Message message) {
        if (isForReading(link)) {
            chunks.fromSource(message);
            return;
        }
        census.received(message);
        hasWork |= message instanceof KeyMessage;
        if (message instanceof NodeMessage.Census round) {
            census.answer(link, round, !hasWork && loop.now() - lastWorkAt >= IDLE_NANOS);
        } else if (message instanceof NodeMessage.Directory directory) {
            chunks.learn(directory);
            Restart.noteAddresses(Stream.concat(directory.coordinators().stream(), directory.hubs().stream())
                    .distinct()
                    .toList());
            maxCrashes = directory.maxCrashes();
        } else if (message instanceof NodeMessage.Peers roster && peers != null) {
            peers.learn(roster);
        } else if (message instanceof NodeMessage.Poll && loop.certified().known()) {
            uplink.send(new NodeMessage.Certificate(loop.certified()), 0);
        } else if (message instanceof NodeMessage.Vacate) {
            vacate.run();
        } else if (message instanceof NodeMessage.StartMain order) {
            mains.accept(order);
        } else if (message instanceof NodeMessage.Outdated) {
            // Names of content are in caches, in running calls and in the programs' static fields.
            LOG.info("Starting again with empty memory, because content was freed while this worker was out of reach");
            Restart.after(Restart.PLANNED);
        } else if (message instanceof WorkMessage.Runs open && !open.runs().isEmpty()) {
            uplink.bindToEpoch();
        }
        scheduler.received(link, message);
    }

    @Override
    public void closed(Link link, String reason) {
        if (isForReading(link)) {
            chunks.sourceClosed(link);
            return;
        }
        census.stop();
        hub.missing(loop.now(), reason);
        scheduler.closed(link, reason);
    }

    private static boolean isForReading(Link link) {
        return link.hello().role() == Hello.Role.READER;
    }

    @Override
    public long tick(long now) {
        if (hasWork) {
            hasWork = false;
            lastWorkAt = now;
        }
        hub.tick(now);
        return scheduler.tick(now);
    }
}
