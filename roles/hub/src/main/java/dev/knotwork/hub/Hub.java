package dev.knotwork.hub;

import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Hello.Role;
import dev.knotwork.protocol.KeyMessage;
import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.protocol.KeyMessage.Release;
import dev.knotwork.protocol.KeyMessage.Watch;
import dev.knotwork.protocol.Level;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Loss;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.MessageBatch;
import dev.knotwork.protocol.NodeMessage.AfterLoss;
import dev.knotwork.protocol.NodeMessage.Alarm;
import dev.knotwork.protocol.NodeMessage.Blocked;
import dev.knotwork.protocol.NodeMessage.CannotVote;
import dev.knotwork.protocol.NodeMessage.Census;
import dev.knotwork.protocol.NodeMessage.Certificate;
import dev.knotwork.protocol.NodeMessage.Counted;
import dev.knotwork.protocol.NodeMessage.Directory;
import dev.knotwork.protocol.NodeMessage.DiskRoom;
import dev.knotwork.protocol.NodeMessage.Echoed;
import dev.knotwork.protocol.NodeMessage.Epoch;
import dev.knotwork.protocol.NodeMessage.Following;
import dev.knotwork.protocol.NodeMessage.Holding;
import dev.knotwork.protocol.NodeMessage.HubReport;
import dev.knotwork.protocol.NodeMessage.Inside;
import dev.knotwork.protocol.NodeMessage.Leading;
import dev.knotwork.protocol.NodeMessage.Leaving;
import dev.knotwork.protocol.NodeMessage.MemberMissed;
import dev.knotwork.protocol.NodeMessage.Move;
import dev.knotwork.protocol.NodeMessage.NoWorker;
import dev.knotwork.protocol.NodeMessage.Peers;
import dev.knotwork.protocol.NodeMessage.Poll;
import dev.knotwork.protocol.NodeMessage.Polled;
import dev.knotwork.protocol.NodeMessage.Query;
import dev.knotwork.protocol.NodeMessage.Repeated;
import dev.knotwork.protocol.NodeMessage.Reply;
import dev.knotwork.protocol.NodeMessage.Report;
import dev.knotwork.protocol.NodeMessage.Retired;
import dev.knotwork.protocol.NodeMessage.Separate;
import dev.knotwork.protocol.NodeMessage.SetAside;
import dev.knotwork.protocol.NodeMessage.StartMain;
import dev.knotwork.protocol.NodeMessage.Vacate;
import dev.knotwork.protocol.Pulse;
import dev.knotwork.protocol.RunMessage;
import dev.knotwork.protocol.RunMessage.Printed;
import dev.knotwork.protocol.SectionMessage;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Strangers;
import dev.knotwork.protocol.Stripes;
import dev.knotwork.protocol.UserMessage;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.protocol.peer.Roster;
import dev.knotwork.protocol.relay.Patience;
import dev.knotwork.protocol.relay.Polls;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stands between some workers and clients and the coordinators. It merges requests for the same key, caches saved
 * values, and passes work from busy workers to idle ones. All that it holds can be rebuilt from below.
 */
public final class Hub implements Endpoint {
    private static final Logger LOG = LoggerFactory.getLogger(Hub.class);

    private static final long REPORT_NANOS = 1_000_000_000;
    private static final long NEWS_NANOS = 20_000_000;
    private static final long POLL_NANOS = 1_500_000_000;

    /** How long an election may take before clients are told of it. */
    private static final long OUTAGE_NANOS = 5_000_000_000L;

    /** A worker that was sent away, and reaches no other hub, is back within this time. */
    private static final long RETURN_NANOS = 60_000_000_000L;

    /** The most keys that may be pending before clients get to add no more. Workers bound their own. */
    private static final int MAX_KEYS = 2_000_000;

    /** What a large heap can spare for the cache: 1.5 GB of the default 8, which is enough for many hot values. */
    private static final long SPARE_BYTES = Math.min((Runtime.getRuntime().maxMemory() - (2L << 30)) / 4, 1536L << 20);

    private final Loop loop;
    private final HubConfig config;
    private final long memoryBytes;
    private final Upstream control;
    private final Shards shards = new Shards();
    private final Workers workers = new Workers(this::reconsider, this::quiet);
    private final HubClaims claims;
    private final SectionRelay sections;
    private final Polls polls = new Polls(workers::staying, POLL_NANOS);
    private final NoLeaderReason noLeaderReason = new NoLeaderReason();
    private final ContentGate content;
    private final Clients clients;
    private final WorkerNews news;
    private final Outages outages;
    private final Alarms alarms;
    private final ShardSilence shardSilence;
    private final Relays relays;
    private final EpochGate gate;
    private final HubCensus census;
    private final Referrals referrals;
    private final Quarantine quarantine;
    private final Echoes echoes;
    private final StarvedPeers starvedPeers = new StarvedPeers();
    private final AnswerTimes answerTimes = new AnswerTimes(shards);
    private final Roster roster = new Roster();
    private final BuildList builds = new BuildList();
    private @Nullable Directory directory;
    private volatile List<Stripes.Moved> moves = List.of();
    private long nextReport;
    private long inUseUntil = Long.MIN_VALUE;
    private boolean stranded;
    private boolean reportedWeak;

    public Hub(Loop loop, HubConfig config) {
        this.loop = loop;
        this.config = config;
        this.memoryBytes = Math.min(Runtime.getRuntime().maxMemory() / 8 / config.inProcess(), 512L << 20);
        this.claims = new HubClaims(shards, workers::isLate, Math.max(memoryBytes, SPARE_BYTES / config.inProcess()));
        this.sections = new SectionRelay(shards, workers, claims);
        this.control = new Upstream(loop, hello(Hello.CONTROL), config.coordinators(), this::chooseControlLeader);
        this.content = new ContentGate(control, this::serve);
        this.clients = new Clients(control, content);
        this.news = new WorkerNews(control);
        this.outages = new Outages(control);
        this.alarms = new Alarms(control, shards, workers);
        this.shardSilence = new ShardSilence(control, this::reconsider, this::handBack);
        this.relays = new Relays(control, workers, worker -> shardSilence.isBlocked() || workers.isLate(worker));
        this.gate = new EpochGate(control);
        this.census = new HubCensus(control, shards, claims, relays, gate);
        this.referrals = new Referrals(config, control, workers, clients);
        this.echoes = new Echoes(loop, link -> upstream(link.hello()).dialer.addressOf(link), starvedPeers);
        this.quarantine = new Quarantine(config, control, workers, clients, this::relieve);
    }

    /** Whether this hub's process is to have no work, so that a coordinator in it should lead nothing. Any thread may ask. */
    public boolean isSetAside() {
        return quarantine.isSetAside();
    }

    /** Whether a machine of this hub's stripe is being kept from running, as seen from here. Any thread may ask. */
    public boolean isStarved(Address coordinator) {
        return starvedPeers.isShunned(coordinator);
    }

    /** Which coordinators' machines have moved, as far as it has heard. Any thread may ask. */
    public List<Stripes.Moved> moves() {
        return moves;
    }

    /** How many keys are waited for here. */
    public int pendingKeys() {
        return claims.size();
    }

    /** Sends its workers to the other hubs, before it stops. They keep their calls. Call it on the loop's thread. */
    public void leave() {
        referrals.leave(directory);
    }

    @Override
    public void opened(Link link) {
        echoes.opened(link);
        if (link.hello().service() != Hello.HUB) {
            outages.opened(link, loop.now());
            upstream(link.hello()).opened(link);
            if (config.separate()) {
                link.send(new Separate(), 0);
            } else if (isInOneOfSeveralStripes()) {
                link.send(new Inside(config.address()), 0);
            }
            return;
        }
        if (link.hello().role() == Role.READER) {
            // It answers each census through its own hub.
            return;
        }
        gate.opened(link);
        census.opened(link);
        if (directory != null) {
            link.send(directory, 0);
        }
        switch (link.hello().role()) {
            case CLIENT -> clients.opened(link, loop.now());
            case WORKER -> {
                workers.opened(link, loop.now());
                if (!referrals.redirect(link, directory, loop.now())) {
                    relays.opened(link);
                }
                reportSoon();
            }
            default -> link.close();
        }
    }

    @Override
    public void received(Link link, MessageBatch batch) {
        workers.heard(link);
        claims.expect(batch);
        boolean worker = link.hello().role() == Role.WORKER;
        int passed = -1;
        for (int i = 0; i < batch.size(); i++) {
            if (worker && claims.answerFromCache(link, batch, i)) {
                continue;
            }
            if (worker ? claims.passUp(link, batch, i) : leadsShard(link) && claims.passDown(batch, i)) {
                passed = i;
            } else {
                received(link, batch.message(i));
            }
        }
        if (worker && passed >= 0 && passed < batch.size()) {
            answerTimes.sent(batch, passed, loop.now());
        } else if (leadsShard(link)) {
            answerTimes.received(link, batch, loop.now());
        }
    }

    private boolean leadsShard(Link link) {
        int service = link.hello().service();
        return service >= 0 && link == shards.get(service).leader();
    }

    @Override
    public void received(Link link, Message message) {
        Hello hello = link.hello();
        if (message instanceof Echoed answer) {
            echoes.heard(link, answer);
        } else if (hello.service() != Hello.HUB) {
            fromAbove(link, upstream(hello), message);
        } else if (hello.role() == Role.READER) {
            if (message instanceof Watch watch) {
                claims.received(link, watch);
            }
        } else if (message instanceof Epoch theirs) {
            if (!gate.admits(theirs, census.awaits(link))) {
                workers.leaving(link);
                gate.refuse(link, theirs, loop.now());
            }
        } else if (message instanceof Holding || message instanceof Counted) {
            census.fromBelow(link, message);
        } else if (hello.role() == Role.WORKER) {
            fromWorker(link, message);
        } else if (!fromClient(link, message)) {
            LOG.warn(
                    "Closing the link to client {}: its {} is not allowed, or is over a limit",
                    hello.name(),
                    message.getClass().getSimpleName());
            link.close();
        }
    }

    @Override
    public void closed(Link link, String reason) {
        echoes.closed(link);
        Hello hello = link.hello();
        if (hello.service() == Hello.HUB) {
            census.closed(link, loop.now());
        }
        if (hello.service() != Hello.HUB) {
            outages.closed(link, reason, loop.now());
            if (hello.service() < shards.count() && upstream(hello).closed(link)) {
                alarms.closed(link, loop.now());
            }
        } else if (hello.role() == Role.WORKER) {
            if (workers.isStaying(link)) {
                LOG.info("Lost worker {}: {}", hello.name(), reason);
            }
            Loss loss = workers.closed(link);
            inUseUntil = loop.now() + RETURN_NANOS;
            claims.closed(Set.of(link), loss);
            sections.closed(link, loss);
            relays.closed(link, loss);
            polls.closed(link);
            roster.closed(link);
            alarms.closed(link, loop.now());
            reportSoon();
        } else {
            claims.closed(Set.of(link), Loss.NO_DEATH);
            clients.closed(link);
        }
    }

    @Override
    public long tick(long now) {
        long next = shards.chooseLeaders(loop, this::newShardLeaders);
        next = Math.min(next, Math.min(control.dialer.tick(now), shards.tick(now)));
        loop.lines().holdWorkers(shards.isAnyBehind());
        long silence = shards.silence();
        shardSilence.tick(silence, now);
        if (control.silence(now) >= OUTAGE_NANOS) {
            clients.noLeader(noLeaderReason.text(now));
        }
        long outage = Math.max(control.outage(now), shards.outage());
        stranded = !shardSilence.isAsGoodAsAny(now)
                && referrals.evacuate(directory, outage, Math.max(silence, control.silence(now)), now);
        if (loop.pulse().isWeak() != reportedWeak) {
            report();
        }
        if (now >= nextReport) {
            nextReport = now + REPORT_NANOS;
            quarantine.enforce(directory);
            if (silence >= OUTAGE_NANOS && control.silence(now) < FailureTimes.LATE_NANOS) {
                noLeaderReason.ofShards().ifPresent(clients::tellAll);
            }
            outages.tick(now, outage == 0);
            if (config.separate()) {
                tellOfMissedMembers(now);
            }
            report();
        }
        next = Math.min(next, Math.min(workers.tick(now), roster.tick(now, peers -> control.send(peers, 0))));
        next = Math.min(next, Math.min(claims.tick(now), relays.tick(now)));
        next = Math.min(next, echoes.tick(now));
        return Math.min(next, Math.min(polls.tick(now), nextReport));
    }

    private void tellOfMissedMembers(long now) {
        boolean inUse = workers.count() > 0 || now < inUseUntil;
        control.tellOfMissedMember(inUse, now);
        for (int shard = 0; shard < shards.count(); shard++) {
            shards.get(shard).tellOfMissedMember(inUse, now);
        }
    }

    private void handBack() {
        if (workers.haveStandIns()) {
            workers.staying().forEach(worker -> relays.recall(worker, Loss.NO_DEATH));
        }
    }

    private void reconsider() {
        claims.reconsider();
        sections.reconsider();
        relays.reconsider();
    }

    private void quiet(Link worker, Loss loss) {
        if (workers.hasRecentLoss()) {
            revoke(worker, loss);
            relays.tellWhatItRan(worker, loss);
        }
        relays.recall(worker, loss);
    }

    private void relieve(Link worker) {
        revoke(worker, Loss.NO_DEATH);
        relays.recall(worker, Loss.NO_DEATH);
    }

    private void revoke(Link worker, Loss loss) {
        claims.revoke(Set.of(worker), loss);
        sections.revoke(worker, loss);
    }

    private void fromWorker(Link worker, Message message) {
        switch (message) {
            case SectionMessage section -> sections.fromWorker(worker, section);
            case KeyMessage key -> {
                claims.received(worker, key);
                sections.copy(worker, key);
            }
            case WorkMessage work -> relays.fromWorker(worker, work, loop.now());
            case Report report -> {
                workers.reported(worker, report);
                news.reported(report);
            }
            case Printed _, RunMessage.Stored _, RunMessage.Timed _ -> control.send(message, Patience.LAZY);
            case Polled polled -> polls.polled(worker, polled.id());
            case Leaving unused -> workers.leaving(worker);
            case Certificate certificate -> builds.heard(worker, certificate.held());
            case Peers peers -> roster.heard(worker, peers);
            default -> {}
        }
    }

    /** Returns false for what a client may not do, such as claim a key or commit the result of a call. */
    private boolean fromClient(Link client, Message message) {
        switch (message) {
            case KeyMessage _
            when content.bytes() > 2 * memoryBytes -> {
                return false;
            }
            case Watch watch when claims.size() < MAX_KEYS -> content.received(client, watch);
            case Release release -> content.received(client, release);
            case Commit commit
            when isChunk(commit) && claims.size() < MAX_KEYS -> {
                if (claims.unsavedBytes() > 2 * memoryBytes) {
                    return false;
                }
                content.received(client, commit);
            }
            case Query query -> clients.query(client, query);
            case RunMessage run -> {
                return clients.received(client, run);
            }
            default -> {
                return false;
            }
        }
        return true;
    }

    private void serve(Link client, KeyMessage message) {
        if (message instanceof Commit commit) {
            if (!clients.admit(client, commit)) {
                return;
            }
            clients.stored(client, commit.value().length);
        }
        claims.received(client, message);
    }

    private void fromAbove(Link link, Upstream upstream, Message message) {
        if (link == upstream.leader() && message instanceof KeyMessage key) {
            claims.fromShard(key);
            return;
        }
        switch (message) {
            case SectionMessage.ForWorker answer when link == upstream.leader() -> sections.fromLeader(answer);
            case Counted counted when link == upstream.leader() -> census.fromShard(upstream, counted);
            case Retired _
            when link == upstream.leader() -> {
                claims.clearCache();
                passOnRetirement();
            }
            case Retired _ -> upstream.doubtNextLeader();
            case Leading leading
            when upstream != control && gate.isStale(leading) -> {
                upstream.following(link);
                link.close();
            }
            case Leading leading when upstream == control -> upstream.leading(link, leading);
            case Leading leading
            when gate.mayUse(leading) -> {
                upstream.leading(link, leading);
                if (upstream.hasLedBefore(link)) {
                    // It may have been sent what was meant for its last term, and its answers must not be dropped.
                    shards.chooseNow(this::newShardLeaders);
                }
            }
            case Leading unused -> upstream.following(link);
            case Following unused -> upstream.following(link);
            case MemberMissed word when !config.separate() -> upstream.heard(word);
            case CannotVote member -> noLeaderReason.heard(member.why(), loop.now());
            case Directory theirs
            when Strangers.refusal(theirs, directory, config.coordinators()).isPresent() -> link.close();
            case Directory latest when latest.level() > Level.newest() -> link.close();
            // Any coordinator can show a new hub the way. After that only the leader knows best, unless it has moved
            // unseen.
            case Directory latest
            when directory == null
                    || link == control.leader()
                    || latest.stripes().moves().size() > moves.size() -> learn(latest);
            default -> {
                if (link == control.leader()) {
                    fromControl(link, message);
                }
            }
        }
    }

    private void fromControl(Link leader, Message message) {
        switch (message) {
            case Answer answer -> clients.route(answer.run(), answer);
            case WorkMessage.Answers block -> clients.route(block.run(), block);
            case WorkMessage.Runs open -> {
                shardSilence.heardRuns(loop.now());
                relays.fromControl(open);
            }
            case WorkMessage work -> relays.fromControl(work);
            case RunMessage run -> clients.route(run.run(), run);
            case Alarm unused -> workers.noteLoss();
            case SetAside ruling -> {
                quarantine.heard(ruling);
                quarantine.enforce(directory);
                reportSoon();
            }
            case Vacate order -> {
                quarantine.heard(order);
                reportSoon();
            }
            case StartMain order -> workers.named(order.worker()).findFirst().ifPresent(host -> host.send(order, 0));
            case DiskRoom room -> clients.ration(room);
            case AfterLoss loss -> noLeaderReason.heard(loss);
            case NoWorker none -> clients.tellAll(none);
            case Peers all -> roster.tellMembers(all);
            case Blocked all -> shardSilence.heard(all, loop.now());
            case Census round -> census.begin(round, loop.now());
            case Epoch settled -> {
                boolean missed = gate.settle(settled.number());
                endCensus(missed);
                if (missed) {
                    // The leader takes back what it has dealt over this link, and lists the runs again on the next.
                    leader.close();
                }
            }
            case UserMessage ruling -> clients.obey(ruling);
            case Reply reply -> clients.reply(reply);
            case Move move -> {
                workers.moveOne(move.hub(), loop.now());
                reportSoon();
            }
            case Poll poll ->
                polls.then(() -> {
                    report();
                    leader.send(builds.of(config, loop.certified(), workers.staying(), clients.links()), 0);
                    leader.send(new Polled(poll.id()), 0);
                });
            default -> {}
        }
    }

    private void learn(Directory latest) {
        if (latest.equals(directory)) {
            return;
        }
        boolean hasSaidWhere = isInOneOfSeveralStripes();
        directory = latest;
        moves = latest.stripes().moves();
        Level.enter(latest.level());
        if (isInOneOfSeveralStripes() && !hasSaidWhere) {
            control.sendToAll(new Inside(config.address()), 0);
            for (int shard = 0; shard < shards.count(); shard++) {
                shards.get(shard).sendToAll(new Inside(config.address()), 0);
            }
        }
        claims.shareAmong(latest.hubs().size() * config.inProcess());
        echoes.learn(latest.stripes(), config.address());
        control.dialer.dial(latest.coordinators());
        shards.dial(
                latest.stripes(),
                shard -> new Upstream(loop, hello(shard), List.of(), () -> shards.hasCandidate(shard)));
        sections.learn(latest.hubs().size() * config.inProcess());
        workers.learn(latest);
        clients.tellAll(latest);
    }

    private boolean isInOneOfSeveralStripes() {
        return !config.separate() && directory != null && directory.stripes().count() > 1;
    }

    private void newShardLeaders(BitSet changed) {
        // A cached value must not pass for a durable one.
        BitSet doubted = new BitSet();
        changed.stream().filter(shard -> !shards.get(shard).hasAllResults()).forEach(doubted::set);
        if (!doubted.isEmpty()) {
            claims.dropCached(doubted);
        }
        claims.repeat(changed);
        changed.stream().mapToObj(shards::get).forEach(alarms::newLeader);
        sections.repeat(changed);
        changed.stream().mapToObj(shards::get).forEach(census::newShardLeader);
        if (!doubted.isEmpty()) {
            passOnRetirement();
        }
    }

    private void passOnRetirement() {
        workers.tellAll(new Retired());
        clients.tellAll(new Retired());
    }

    private void chooseControlLeader() {
        if (!control.choose()) {
            return;
        }
        endCensus(gate.newLeader(loop.now()));
        report();
        clients.newLeader();
        if (news.newLeader()) {
            polls.then(this::report); // Workers report only changes, and the old leader may have taken some with it.
        }
        relays.newLeader();
        roster.repeat();
        quarantine.newControlLeader();
        noLeaderReason.newControlLeader();
        shardSilence.newControlLeader(loop.now());
        control.send(new Repeated(), 0);
    }

    private void endCensus(boolean missed) {
        if (missed) {
            startOver();
        }
        census.end();
    }

    /** Drops all that may name content, after a census that it missed. That includes what is on its way here on any link. */
    private void startOver() {
        workers.closeAll();
        clients.closeAll();
        shards.redial();
        claims.clear();
        relays.fromControl(new WorkMessage.Runs(List.of()));
    }

    private void reportSoon() {
        nextReport = Math.min(nextReport, loop.now() + NEWS_NANOS);
    }

    private void report() {
        Status.Hub hub = new Status.Hub(
                config.name(),
                config.address().toString(),
                config.separate(),
                stranded,
                workers.count(),
                clients.size(),
                claims.requests() + sections.claims(),
                claims.forwarded() + sections.claims());
        List<Long> incarnations = workers.reports().map(Report::incarnation).toList();
        Pulse pulse = loop.pulse();
        reportedWeak = pulse.isWeak();
        control.send(
                new HubReport(
                        hub,
                        incarnations,
                        workers.capacities(),
                        claims.hotKeys(),
                        pulse,
                        quarantine.isDrained(),
                        echoes.trips(answerTimes.trips(loop.now()))),
                0);
    }

    private Upstream upstream(Hello hello) {
        return hello.service() == Hello.CONTROL ? control : shards.get(hello.service());
    }

    private Hello hello(int service) {
        return new Hello(Role.HUB, config.name(), service);
    }

    private static boolean isChunk(Commit commit) {
        return commit.value().length <= ChunkStore.MAX_BYTES && commit.key().equals(Key.ofContent(commit.value()));
    }
}
