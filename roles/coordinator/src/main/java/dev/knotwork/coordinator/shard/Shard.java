package dev.knotwork.coordinator.shard;

import dev.knotwork.coordinator.member.MemberEndpoint;
import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.protocol.NodeMessage.Census;
import dev.knotwork.protocol.NodeMessage.Counted;
import dev.knotwork.protocol.NodeMessage.DiskRoom;
import dev.knotwork.protocol.NodeMessage.Epoch;
import dev.knotwork.protocol.NodeMessage.Host;
import dev.knotwork.protocol.NodeMessage.Leading;
import dev.knotwork.protocol.NodeMessage.Poll;
import dev.knotwork.protocol.NodeMessage.Polled;
import dev.knotwork.protocol.NodeMessage.Retired;
import dev.knotwork.protocol.NodeMessage.ShardReport;
import dev.knotwork.protocol.Status;
import dev.knotwork.replication.Group;
import dev.knotwork.store.Sighting;
import dev.knotwork.store.forget.Marks;
import dev.knotwork.store.forget.Mending;
import dev.knotwork.values.Key;
import java.io.UncheckedIOException;
import java.time.InstantSource;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One coordinator's member of one shard. While it leads, it grants claims and saves the first value for each key. */
public final class Shard extends MemberEndpoint<ShardLeader> {
    private static final Logger LOG = LoggerFactory.getLogger(Shard.class);

    /** So the reports of one machine's shards share a packet. */
    private static final long ROUTINE_PATIENCE_NANOS = 10_000_000;

    private final int number;
    private final int count;
    private final Supplier<Host> host;
    private final InstantSource calendar;
    private final DiskRation ration;

    /** Null unless this member leads its group. */
    private @Nullable Lead lead;

    private boolean unfilled;

    /** The last census that the control leader says has begun. A shard whose ticket is lower has lost data. */
    private long latestCensus;

    private record Lead(long term, Group group, Results results) {}

    /**
     * @param count how many shards the cluster has
     * @param host the state of the coordinator that it is on
     * @param calendar dates the results
     */
    public Shard(Loop loop, int number, int count, Supplier<Host> host, InstantSource calendar) {
        super(loop);
        this.number = number;
        this.count = count;
        this.host = host;
        this.calendar = calendar;
        this.ration = new DiskRation(host, count);
    }

    /** Any thread. */
    public boolean owns(Key key) {
        return key.shard(count) == number;
    }

    /** Starts to lead, with all that was committed applied to {@code results}. Call it on the loop's thread. */
    public void lead(long term, Group group, Results results) {
        lead = new Lead(term, group, results);
        unfilled = false;
        super.follow();
        reconsider();
    }

    /** Notes that this member leads a store that lacks some of the shard's keys. Call it on the loop's thread. */
    public void standBy() {
        unfilled = true;
    }

    @Override
    public void follow() {
        lead = null;
        unfilled = false;
        super.follow();
    }

    /** A leader serves unless it waits for a {@link Mending}. Call it on the loop's thread. */
    public void reconsider() {
        if (lead == null) {
            return;
        }
        Marks marks = lead.results.marks();
        if (marks.inDoubt() || marks.ticket() < latestCensus) {
            super.follow();
        } else if (leader() == null) {
            serveAfresh(lead);
        }
    }

    private void serveAfresh(Lead current) {
        begin(
                current.term,
                new ShardLeader(
                        loop,
                        current.group,
                        current.results,
                        calendar,
                        gracePeriod(FailureTimes.RECLAIM_NANOS),
                        ration,
                        number,
                        count));
    }

    /**
     * Drops the links of hubs that missed the census, and their values that are not yet appended. Hubs that joined it have
     * reported what theirs name, so as a rule nothing happens. Call it on the loop's thread.
     */
    public void shutOutOldHubs() {
        reconsider();
        ShardLeader leader = leader();
        if (lead != null
                && leader != null
                && (leader.mayHoldOrphans()
                        || !linksBefore(leader.marks().epoch()).isEmpty())) {
            serveAfresh(lead);
        }
    }

    /** Has the hubs drop what they have cached. Call it on the loop's thread, so that it follows every old value. */
    public void announceRetirement() {
        tellHubs(new Retired());
    }

    /** The answer follows every value that was read before the shard retired. */
    private void count(Link hub, Census census) {
        ShardLeader leader = leader();
        if (leader != null && hub.hello().role() == Hello.Role.HUB) {
            boolean retired = leader.marks().ticket() >= census.epoch();
            if (retired) {
                advance(hub, census.epoch());
            }
            hub.send(new Counted(census.epoch(), census.round(), retired), 0);
        }
    }

    @Override
    protected Leading greeting(ShardLeader leader, long term) {
        Marks marks = leader.marks();
        return new Leading(term, marks.epoch(), marks.ticket(), marks.retiredBefore());
    }

    @Override
    public void received(Link link, Message message) {
        try {
            if (message instanceof Poll poll) {
                long patience = poll.id() == Poll.ROUTINE ? ROUTINE_PATIENCE_NANOS : 0;
                link.send(report(), patience);
                link.send(new Polled(poll.id()), patience);
            } else if (message instanceof Epoch latest && link.hello().role() == Hello.Role.COORDINATOR) {
                latestCensus = latest.number();
                reconsider();
            } else if (message instanceof DiskRoom room && link.hello().role() == Hello.Role.COORDINATOR) {
                ration.heard(room.bytes(), loop.now());
            } else if (message instanceof Census census) {
                count(link, census);
            } else if (message instanceof KeyMessage about && about.key().shard(count) != number) {
                // The hub has the wrong number of shards, until the control leader tells it better.
                link.close();
            } else {
                super.received(link, message);
            }
        } catch (UncheckedIOException e) {
            stepAside(e);
        }
    }

    @Override
    public void received(Link link, MessageBatch batch) {
        ShardLeader leader = link.hello().role() == Hello.Role.HUB ? leader() : null;
        try {
            Sighting seen = leader == null ? new Sighting(0, 0) : leader.expect(batch);
            for (int i = 0; i < batch.size(); i++) {
                if (leader == null
                        || leader != leader()
                        || batch.key(i).shard(count) != number
                        || !leader.takeAlone(link, batch, i, seen)) {
                    received(link, batch.message(i));
                }
            }
            if (leader != null && leader == leader()) {
                leader.endBatch();
            }
        } catch (UncheckedIOException e) {
            stepAside(e);
        }
    }

    @Override
    public long tick(long now) {
        try {
            return super.tick(now);
        } catch (UncheckedIOException e) {
            stepAside(e);
            return Long.MAX_VALUE;
        }
    }

    private void stepAside(UncheckedIOException e) {
        LOG.warn("Shard {} stops answering, because it cannot read its store: {}", number, e.getMessage());
        follow();
    }

    private ShardReport report() {
        Host here = host.get();
        ShardLeader leader = leader();
        if (leader == null) {
            return new ShardReport(
                    here, new Status.Shard(number, "", 0, 0, 0), lead != null || unfilled, 0, List.of(), 0);
        }
        Status.Shard shard =
                new Status.Shard(number, here.coordinator().name(), leader.results(), leader.requests(), leader.size());
        return new ShardReport(here, shard, false, leader.marks().epoch(), leader.hotKeys(), leader.unsavedNanos());
    }
}
