package dev.knotwork.coordinator.control;

import dev.knotwork.coordinator.member.MemberEndpoint;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Caller;
import dev.knotwork.protocol.FailureTimes;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Level;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loop;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.Leading;
import dev.knotwork.protocol.NodeMessage.Polled;
import dev.knotwork.protocol.NodeMessage.Vacate;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.Stripes;
import dev.knotwork.protocol.WorkMessage.Running;
import dev.knotwork.protocol.WorkMessage.Scatter;
import dev.knotwork.replication.Group;
import dev.knotwork.store.forget.Forgetting.Epochs;
import dev.knotwork.store.forget.Mending;
import dev.knotwork.values.Key;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * One coordinator's member of the control group. While it leads, it accepts top-level calls and deals them out, passes
 * work between hubs, finds cycles, and answers queries.
 */
public final class Control extends MemberEndpoint<ControlLeader> {
    private static final long BACKUPS_LOOK_NANOS = 100_000_000;

    private final Coordinators coordinators;
    private final RunningCalls running = new RunningCalls();
    private ControlConfig config;
    private long backupsLookAt = Long.MIN_VALUE;
    private volatile List<String> backupTroubles = List.of();
    private CompletableFuture<String> moving = CompletableFuture.completedFuture("");

    public Control(Loop loop, ControlConfig config) {
        super(loop);
        this.config = config;
        this.coordinators = new Coordinators(loop, config.name(), config.stripes());
    }

    /** Starts to lead, with all that was committed applied to {@code ledger}. Call it on the loop's thread. */
    public void lead(long term, Group group, Ledger ledger) {
        learn(Relocation.movesIn(ledger));
        coordinators.watch(true);
        begin(
                term,
                new ControlLeader(
                        loop, config, coordinators, group, ledger, gracePeriod(FailureTimes.REPEAT_RUNS_NANOS)));
    }

    /** See {@link CensusTaker#take}. It is empty unless this member leads. Call it on the loop's thread. */
    public Optional<CompletableFuture<CensusResult>> takeCensus(long number) {
        return Optional.ofNullable(leader()).map(leader -> leader.census().take(number, loop.now()));
    }

    /**
     * The answer comes after a write, so it is never that of a deposed leader. Every forgetting and mending begins with it,
     * and there is none until a loss has been accepted. Call it on the loop's thread.
     */
    public Optional<CompletableFuture<Epochs>> epochs() {
        return Optional.ofNullable(leader())
                .filter(leader -> leader.hold().state() != Hold.State.HELD)
                .map(leader -> leader.write(new Change.StripesInUse(1))
                        .thenApply(_ -> new Epochs(
                                leader.census().epoch(), leader.census().latest())));
    }

    /** See {@link CensusTaker#impose}. It is empty unless this member leads. Call it on the loop's thread. */
    public Optional<CompletableFuture<Boolean>> beginEpoch(long number) {
        return Optional.ofNullable(leader()).map(leader -> leader.census().impose(number, leader::write));
    }

    /** See {@link Mending.Cluster#cited}. It is empty unless this member leads. Call it on the loop's thread. */
    public Optional<CompletableFuture<List<Key>>> cited() {
        return Optional.ofNullable(leader()).map(leader -> CompletableFuture.completedFuture(leader.mains.cited()));
    }

    /** See {@link Mending.Cluster#lost}. It is empty unless this member leads. Call it on the loop's thread. */
    public Optional<CompletableFuture<Boolean>> lost(Set<Key> content) {
        return Optional.ofNullable(leader()).map(leader -> {
            leader.mains.contentLost(content, loop.now());
            return leader.write(new Change.StripesInUse(1)); // It is durable after all that came before it.
        });
    }

    /** See {@link BackupSchedules#heard}. It is empty unless this member leads. Call it on the loop's thread. */
    public Optional<CompletableFuture<Boolean>> heardOfBackups(BackupReport report) {
        return Optional.ofNullable(leader()).map(leader -> leader.backups.heard(report, loop.now()));
    }

    /** See {@link BackupSchedules#troubles}. Any thread may call it. */
    public List<String> backupTroubles() {
        return backupTroubles;
    }

    /** See {@link CensusTaker#noteFirstTickets}. It is empty unless this member leads. Call it on the loop's thread. */
    public Optional<CompletableFuture<Boolean>> noteFirstTickets() {
        return Optional.ofNullable(leader()).map(leader -> leader.census().noteFirstTickets(leader::write));
    }

    /** Whether shards may wait to be mended, or for first tickets. It is empty unless this member leads. Call it on the loop's thread. */
    public Optional<Boolean> shardsNeedCare() {
        return Optional.ofNullable(leader())
                .map(leader -> leader.stripesInUse() == config.stripes().count()
                        && (coordinators.needCare() || leader.hold().state() == Hold.State.ACCEPTED));
    }

    /** It is empty unless this member leads. Call it on the loop's thread. */
    public Optional<Hold.State> hold() {
        return Optional.ofNullable(leader()).map(leader -> leader.hold().state());
    }

    /** It is empty unless this member leads. Call it on the loop's thread. */
    public Optional<Mending.Cuts> cuts() {
        return Optional.ofNullable(leader()).map(ControlLeader::cuts);
    }

    /** See {@link Hold#move}. It is empty unless this member leads. Call it on the loop's thread. */
    public Optional<CompletableFuture<Hold.State>> moveHold(Hold.State from, Hold.State to) {
        return Optional.ofNullable(leader()).map(leader -> leader.hold().move(from, to));
    }

    /** See {@link Hold#owe}. It is empty unless this member leads. Call it on the loop's thread. */
    public Optional<CompletableFuture<String>> owe(Hold.Owed order) {
        return Optional.ofNullable(leader()).map(leader -> leader.hold().owe(order));
    }

    /** It is empty unless this member leads. Call it on the loop's thread. */
    public Optional<List<Hold.Owed>> owed() {
        return Optional.ofNullable(leader()).map(leader -> leader.hold().owed());
    }

    /** See {@link Hold#settle}. It is empty unless this member leads, and just those are owed. Call it on the loop's thread. */
    public Optional<CompletableFuture<Boolean>> settle(List<Hold.Owed> done) {
        return Optional.ofNullable(leader())
                .map(ControlLeader::hold)
                .filter(hold -> hold.owed().equals(done))
                .map(Hold::settle);
    }

    /** Ends a {@link Hold}, and gives why it cannot, or no text. It is empty unless this member leads. Call it on the loop's thread. */
    public Optional<CompletableFuture<String>> acceptLoss(Caller caller) {
        return Optional.ofNullable(leader()).map(leader -> switch (leader.hold().state()) {
            case NONE ->
                CompletableFuture.completedFuture(
                        "The cluster knows of no loss. `knotwork health` says if it waits for anything else.");
            case ACCEPTED -> CompletableFuture.completedFuture("");
            case HELD ->
                leader.record(Hold.ACCEPT, new Given(caller, UUID.randomUUID().toString(), "the cluster goes on"))
                        .thenCompose(_ -> leader.hold().move(Hold.State.HELD, Hold.State.ACCEPTED))
                        .thenApply(_ -> "");
        });
    }

    /** It is empty unless this member leads and there is no {@link Hold}. Call it, and use the answer, on the loop's thread. */
    public Optional<ForgetJobs> forgetJobs() {
        return Optional.ofNullable(leader())
                .filter(leader -> leader.hold().state() == Hold.State.NONE)
                .map(leader -> leader.forgetJobs);
    }

    /** How long results are kept, if that is limited, this member leads and there is no {@link Hold}. Call it on the loop's thread. */
    public Optional<Duration> retention() {
        return Optional.ofNullable(leader())
                .filter(leader -> leader.hold().state() == Hold.State.NONE)
                .map(leader -> Duration.ofSeconds(leader.retentionSeconds()))
                .filter(Duration::isPositive);
    }

    /**
     * Sets that, where zero is no limit. It is empty unless this member leads, and fails if the lead is lost.
     * Call it on the loop's thread.
     */
    public Optional<CompletableFuture<Boolean>> retain(Given given, Duration age) {
        return Optional.ofNullable(leader()).map(leader -> leader.retain(given, age.toSeconds()));
    }

    /**
     * See {@link ControlLeader#record}. It is empty unless this member leads, and while it carries out an owed forgetting, which
     * a new one must not overtake. Call it on the loop's thread.
     */
    public Optional<CompletableFuture<Boolean>> record(String action, Given given) {
        return Optional.ofNullable(leader())
                .filter(leader -> !leader.hold().isSettling())
                .map(leader -> leader.record(action, given));
    }

    /** See {@link ControlLeader#drop}. It is empty unless this member leads. Call it on the loop's thread. */
    public Optional<CompletableFuture<String>> drop(Given given, String function, long salt) {
        return Optional.ofNullable(leader()).map(leader -> leader.drop(given, function, salt));
    }

    /** See {@link ControlLeader#vacate}. It is empty until this member leads and knows the nodes. Call it on the loop's thread. */
    public Optional<CompletableFuture<String>> vacate(Given given, Vacate order) {
        return Optional.ofNullable(leader())
                .filter(ControlLeader::hasHeardHubs)
                .map(leader -> leader.vacate(given, order));
    }

    /** Takes note of machines' new addresses. Call it on the loop's thread. */
    public void learn(List<Stripes.Moved> moves) {
        if (moves.size() <= config.stripes().moves().size()) {
            return;
        }
        config = config.after(moves);
        coordinators.learn(config.stripes(), isLeading());
        Optional.ofNullable(leader())
                .ifPresentOrElse(leader -> leader.learn(config), () -> tellHubs(config.directory()));
    }

    /**
     * Gives a machine's place to another address, and then why it cannot, or no text. It is empty until this member leads and
     * knows which machines are up, and during another move. Call it on the loop's thread.
     */
    public Optional<CompletableFuture<String>> move(Given given, Address from, Address to) {
        ControlLeader leader = leader();
        if (leader == null || !moving.isDone() || !coordinators.haveHadTheirSay(loop.now())) {
            return Optional.empty();
        }
        Stripes stripes = config.stripes();
        String refusal = Relocation.whyNot(stripes, coordinators.coordinators(), from, to);
        if (!refusal.isEmpty()) {
            return Optional.of(CompletableFuture.completedFuture(Relocation.isDone(stripes, from, to) ? "" : refusal));
        }
        List<Stripes.Moved> moves = Relocation.adding(stripes, from, to);
        var _ = leader.record(Relocation.MOVE, given);
        moving = leader.write(Relocation.row(moves)).thenApply(_ -> {
            learn(moves);
            return "";
        });
        return Optional.of(moving);
    }

    /** See {@link Upgrade#finish}. It is empty until this member leads and knows the nodes. Call it on the loop's thread. */
    public Optional<CompletableFuture<Upgrade.Outcome>> finishUpgrade(Caller caller, List<Status.Node> commands) {
        return Optional.ofNullable(leader())
                .filter(ControlLeader::hasHeardHubs)
                .map(leader -> leader.finishUpgrade(
                        new Given(caller, UUID.randomUUID().toString(), "level " + Level.newest()), commands));
    }

    /** It is empty unless this member believes that it leads. Call it on the loop's thread. */
    public Optional<Integer> stripesInUse() {
        return Optional.ofNullable(leader()).map(ControlLeader::stripesInUse);
    }

    /**
     * Puts at least so many stripes in use, and gives how many then are. The answer comes after a write, so it is never that
     * of a deposed leader. Call it on the loop's thread.
     */
    public Optional<CompletableFuture<Integer>> useStripes(int count) {
        return Optional.ofNullable(leader())
                .map(leader -> leader.write(new Change.StripesInUse(count)).thenApply(_ -> leader.stripesInUse()));
    }

    @Override
    protected Leading greeting(ControlLeader leader, long term) {
        return new Leading(term, leader.census().epoch(), leader.census().latest());
    }

    @Override
    public void follow() {
        Optional.ofNullable(leader()).ifPresent(ControlLeader::abandon);
        coordinators.watch(false);
        super.follow();
    }

    @Override
    public void opened(Link link) {
        if (isToShard(link)) {
            coordinators.opened(link);
        } else {
            link.send(config.directory(), 0);
            super.opened(link);
        }
    }

    @Override
    public void received(Link link, Message message) {
        ControlLeader leader = leader();
        if (message instanceof Running word && link.hello().role() == Hello.Role.HUB) {
            running.heard(link, word, loop.now());
        } else if (!isToShard(link)) {
            super.received(link, message);
        } else if (message instanceof Polled && leader != null) {
            leader.received(link, message);
        } else {
            coordinators.received(link, message);
            if (leader != null) {
                leader.shardReported();
            }
        }
    }

    @Override
    public void closed(Link link, String reason) {
        ControlLeader leader = leader();
        if (!isToShard(link)) {
            super.closed(link, reason);
            return;
        }
        coordinators.closed(link, reason);
        if (leader != null) {
            leader.shardClosed(link);
        }
    }

    @Override
    public long tick(long now) {
        ControlLeader leader = leader();
        if (now >= backupsLookAt) {
            backupsLookAt = now + BACKUPS_LOOK_NANOS;
            backupTroubles = leader == null ? List.of() : leader.backups.troubles(now);
        }
        for (RunningCalls.Word word : running.due(now)) {
            if (leader != null) {
                // They start again whether or not their parents have asked for them yet, as if their worker had lent
                // them.
                Running lost = word.running();
                tellHubs(lost);
                leader.received(word.hub(), new Scatter(lost.run(), lost.tasks()));
            }
        }
        return Math.min(running.nextLook(), Math.min(coordinators.tick(now), super.tick(now)));
    }

    private static boolean isToShard(Link link) {
        return link.hello().service() != Hello.CONTROL;
    }
}
