package dev.knotwork.worker;

import dev.knotwork.protocol.Absence;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage;
import dev.knotwork.protocol.Uplink;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.values.Key;
import dev.knotwork.worker.call.Printing;
import dev.knotwork.worker.core.Scheduler;
import dev.knotwork.worker.restart.Restart;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker: the {@link Scheduler}'s decisions, carried out on real threads by a {@link SlotEngine}. */
public final class Worker implements Endpoint {
    private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

    private final Loop loop;
    private final Uplink uplink;
    private final Scheduler scheduler;
    private final Absence hub = new Absence("link to a hub", LOG::warn, LOG::info);

    public Worker(Loop loop, WorkerConfig config) {
        this.loop = loop;
        Hello hello = new Hello(Hello.Role.WORKER, config.name(), Hello.HUB);
        uplink = new Uplink(
                loop, hello, config.cluster(), ThreadLocalRandom.current().nextLong());
        scheduler = new Scheduler(loop, uplink, config.batching(), made -> new SlotEngine(loop, uplink, made, config));
        Printing.capture();
    }

    /** See {@link Scheduler#drain}. Call it on the loop's thread. */
    public void drain(Duration limit, Runnable then) {
        scheduler.drain(limit.toNanos(), then);
    }

    @Override
    public void opened(Link link) {
        hub.present(loop.now());
        scheduler.opened(link);
    }

    @Override
    public void expect(List<Key> keys) {
        scheduler.expect(keys);
    }

    @Override
    public void received(Link link, Message message) {
        if (message instanceof NodeMessage.Outdated) {
            // Names of content are in caches, in running calls and in the programs' static fields.
            LOG.info("Starting again with empty memory, because forget is freeing content");
            Restart.after(Restart.PLANNED);
        } else if (message instanceof WorkMessage.Runs open && !open.runs().isEmpty()) {
            uplink.bindToEpoch();
        }
        scheduler.received(link, message);
    }

    @Override
    public void closed(Link link, String reason) {
        hub.missing(loop.now(), reason);
        scheduler.closed(link, reason);
    }

    @Override
    public long tick(long now) {
        hub.tick(now);
        return scheduler.tick(now);
    }
}
