package dev.knotwork.coordinator.member;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.CannotVote;
import dev.knotwork.protocol.NodeMessage.Echo;
import dev.knotwork.protocol.NodeMessage.Echoed;
import dev.knotwork.protocol.NodeMessage.Following;
import dev.knotwork.protocol.NodeMessage.Inside;
import dev.knotwork.protocol.NodeMessage.Leading;
import dev.knotwork.protocol.NodeMessage.Leaving;
import dev.knotwork.protocol.NodeMessage.MemberMissed;
import dev.knotwork.protocol.NodeMessage.Separate;
import dev.knotwork.protocol.NodeMessage.StandBack;
import dev.knotwork.protocol.Stripes;
import dev.knotwork.protocol.WorkMessage.Dealt;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One coordinator's member of a group, as hubs see it. All that it knows as leader is in one object that lasts a
 * term, so to stop leading is to forget.
 */
public abstract class MemberEndpoint<L extends Endpoint> implements Endpoint {
    private static final long EXPLAIN_NANOS = 1_000_000_000;

    private static final int MOST_GOODBYES = 1000;

    /** The hubs that have said that they stop, and are not back, by name. The leader of the time may not have recorded it. */
    private final SequencedMap<String, Link> goodbyes = new LinkedHashMap<>();

    private final Set<Link> hubs = new LinkedHashSet<>();
    private final SeparateHubs separateHubs = new SeparateHubs();

    /** The epoch in which each hub was greeted, or the last census that it joined. What it sends on that link may be from then. */
    private final Map<Link, Long> epochs = new HashMap<>();

    private volatile @Nullable L leader;
    private long term;
    private @Nullable Supplier<Optional<String>> obstacle;
    private long explainAt;
    private long hubsChangedAt;
    private volatile int linkedHubs;

    /** The machines of those of them that are inside a coordinator. */
    private final Map<Link, Address> machines = new ConcurrentHashMap<>();

    protected final Loop loop;

    protected MemberEndpoint(Loop loop) {
        this.loop = loop;
        hubsChangedAt = loop.now();
    }

    /** Has the hubs told, again and again, of whatever keeps this member from voting. */
    public void explainWith(Supplier<Optional<String>> obstacle) {
        this.obstacle = obstacle;
    }

    /**
     * Whether enough hubs have a link to it, as each that reaches it does whoever leads. Every machine has a hub, so a sound
     * member has a majority of each stripe's, and then shares a hub with any other leader. A separate hub counts for every
     * stripe. Any thread may ask.
     */
    public boolean isReached(Stripes stripes) {
        List<Address> inside = List.copyOf(machines.values());
        int separate = linkedHubs - inside.size();
        Set<Address> linked = Set.copyOf(inside);
        return !isMissedBySeparateHubs()
                && IntStream.range(0, stripes.count())
                        .mapToLong(stripe -> stripes.machinesOf(stripe).stream()
                                .filter(linked::contains)
                                .count())
                        .allMatch(own -> own + separate > stripes.coordinators() / 2);
    }

    /** Whether some separate hub misses it, and reaches most of the other members. Any thread may ask. */
    public boolean isMissedBySeparateHubs() {
        return separateHubs.reachOnlyOthers(loop.now());
    }

    /** Any thread may ask. */
    public boolean isLeading() {
        return leader != null;
    }

    /** Stops leading. Call it on the loop's thread. */
    public void follow() {
        if (leader != null) {
            leader = null;
            tellHubs(new Following());
        }
    }

    @Override
    public void opened(Link link) {
        if (link.hello().role() == Hello.Role.HUB) {
            hubs.add(link);
            goodbyes.remove(link.hello().name());
            linkedHubs = hubs.size();
            hubsChangedAt = loop.now();
            greet(link);
        }
    }

    @Override
    public void received(Link link, Message message) {
        if (link.hello().role() != Hello.Role.HUB) {
            return;
        }
        if (message instanceof Leaving) {
            goodbyes.put(link.hello().name(), link);
            if (goodbyes.size() > MOST_GOODBYES) {
                goodbyes.pollFirstEntry();
            }
        }
        if (message instanceof Separate) {
            separateHubs.opened(link);
        } else if (message instanceof Inside hub) {
            machines.put(link, hub.machine());
        } else if (message instanceof Echo) {
            link.send(new Echoed(loop.lagNanos(), loop.cpuNanos(), loop.pulse().cores()), 0);
        } else if (message instanceof MemberMissed word) {
            separateHubs.heard(link, word, hubs, loop.now());
        } else if (message instanceof StandBack) {
            separateHubs.standBack(loop.now());
        } else if (leader != null && !(message instanceof Dealt held && held.term() != term)) {
            leader.received(link, message);
        }
    }

    @Override
    public void closed(Link link, String reason) {
        if (hubs.remove(link)) {
            linkedHubs = hubs.size();
            epochs.remove(link);
            machines.remove(link);
            separateHubs.closed(link);
            if (!FailureTimes.isQuiet(link)) {
                hubsChangedAt = loop.now();
            }
            if (leader != null) {
                leader.closed(link, reason);
            }
        }
    }

    @Override
    public long tick(long now) {
        if (leader != null) {
            return leader.tick(now);
        }
        if (obstacle == null) {
            return Long.MAX_VALUE;
        }
        if (now >= explainAt) {
            explainAt = now + EXPLAIN_NANOS;
            obstacle.get().ifPresent(why -> tellHubs(new CannotVote(why)));
        }
        return explainAt;
    }

    /** The grace period of a term that begins now, which lasts for this long at most. */
    protected final ReclaimGracePeriod gracePeriod(long nanos) {
        return new ReclaimGracePeriod(nanos, loop.now(), hubsChangedAt);
    }

    protected abstract Leading greeting(L leader, long term);

    protected final void tellHubs(Message message) {
        hubs.forEach(hub -> hub.send(message, 0));
    }

    /** The hub has joined a census, so its link outlasts the start of that epoch. */
    protected final void advance(Link hub, long epoch) {
        epochs.merge(hub, epoch, Math::max);
    }

    /** The links that are from before an epoch. */
    protected final List<Link> linksBefore(long epoch) {
        return hubs.stream()
                .filter(hub -> epochs.getOrDefault(hub, epoch) < epoch)
                .toList();
    }

    protected final void begin(long term, L leader) {
        this.term = term;
        this.leader = leader;
        linksBefore(greeting(leader, term).epoch()).forEach(Link::close);
        hubs.forEach(this::greet);
        goodbyes.values().forEach(hub -> leader.received(hub, new Leaving()));
    }

    protected final @Nullable L leader() {
        return leader;
    }

    private void greet(Link hub) {
        if (leader != null) {
            Leading greeting = greeting(leader, term);
            epochs.putIfAbsent(hub, greeting.epoch());
            hub.send(greeting, 0);
            leader.opened(hub);
        }
    }
}
