package dev.knotwork.coordinator;

import dev.knotwork.KnotworkException;
import dev.knotwork.coordinator.control.Ledger;
import dev.knotwork.coordinator.forget.Order;
import dev.knotwork.net.Listener;
import dev.knotwork.net.SocketLoop;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.Endpoint;
import dev.knotwork.protocol.Hello;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Message;
import dev.knotwork.protocol.NodeMessage.Query;
import dev.knotwork.protocol.NodeMessage.Reply;
import dev.knotwork.replication.folder.EarlierFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps an earlier release's folder unconverted until the cluster is known to have no unfinished call. Only that release
 * can run such a call, since its code and arguments are in that release's formats.
 *
 * <p>An accepted call is in the logs of a majority of the control group. So if a majority have none unfinished, there is none.
 */
final class UpgradeGate implements Endpoint {
    /** The query that asks a coordinator for its {@link State}. */
    static final String QUESTION = "upgrade";

    private static final Logger LOG = LoggerFactory.getLogger(UpgradeGate.class);
    private static final Duration PAUSE = Duration.ofMillis(250);

    /** How long a member with unfinished calls waits to hear that its log is only behind. */
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** What a member of the control group finds in its folder. */
    enum State {
        CONVERTED,
        IDLE,
        UNFINISHED,
        /** It is empty or damaged. */
        UNKNOWN,
        /** It has not answered. */
        SILENT
    }

    /** By the verbs of their queries. */
    private final Map<String, String> answers;

    private UpgradeGate(State own, CoordinatorConfig config) {
        answers = Map.of(
                QUESTION,
                own.name(),
                ShardCount.QUESTION,
                ShardCount.answer(config.stripes().shardsEach(), config.dir()));
    }

    /** Returns once the folder may be converted, which is at once unless an earlier release wrote it. */
    static void pass(CoordinatorConfig config) {
        if (!EarlierFolder.isEarlier(config.dir())) {
            return;
        }
        State own = stateOfEarlier(config.dir().resolve("control"));
        LOG.info(
                "{} is from an earlier release. It is converted once a majority of the coordinators run this one, and"
                        + " have no unfinished call.",
                config.dir());
        try (SocketLoop loop = SocketLoop.start("upgrade", config.credentials(), _ -> new UpgradeGate(own, config));
                var _ = Listener.open(config.listen(), config.credentials(), Map.of(Hello.OPERATOR, loop))) {
            long start = System.nanoTime();
            while (!mayConvert(config.stripes().controlMembers().stream()
                    .map(member -> member.equals(config.advertised()) ? own : ask(member, config))
                    .toList())) {
                if (own == State.UNFINISHED && System.nanoTime() - start > PATIENCE.toNanos()) {
                    throw new KnotworkException(
                            config.dir() + " holds accepted calls that have not finished, or such a submitted run, and"
                                    + " only the release that accepted them can run them. The folder is unchanged. Stop all"
                                    + " nodes, start that release, let its runs finish or cancel them, and upgrade again.");
                }
                LockSupport.parkNanos(PAUSE.toNanos());
            }
        }
    }

    /** The answer of a coordinator that is past the gate. An empty one has not passed it, until it joins the others. */
    static State stateOfRunning(Path dir) {
        return EarlierFolder.hasJoined(dir.resolve("control")) ? State.CONVERTED : State.UNKNOWN;
    }

    /**
     * With fewer than a majority of folders left, as in a restore, all that are left must agree. A converted one shows that there
     * was no unfinished call once, but a majority may have gone back and accepted some since.
     */
    static boolean mayConvert(List<State> members) {
        int mayHaveCalls =
                Collections.frequency(members, State.UNFINISHED) + Collections.frequency(members, State.SILENT);
        return (members.contains(State.CONVERTED) && mayHaveCalls <= members.size() / 2)
                || Collections.frequency(members, State.IDLE) > members.size() / 2
                || mayHaveCalls == 0;
    }

    private static State stateOfEarlier(Path control) {
        if (!EarlierFolder.hasJoined(control)) {
            return State.UNKNOWN;
        }
        try {
            Ledger ledger = new Ledger();
            EarlierFolder.replay(control, ControlReplica.load(control.resolve("state"), ledger), ledger::apply);
            return ledger.hasUnfinishedWork() ? State.UNFINISHED : State.IDLE;
        } catch (IOException e) {
            LOG.warn("Cannot tell whether {} holds unfinished calls: {}", control, e.toString());
            return State.UNKNOWN;
        }
    }

    private static State ask(Address member, CoordinatorConfig config) {
        Reply reply = Order.give(member, config.credentials(), QUESTION, List.of());
        return Stream.of(State.values())
                .filter(state -> reply.ok() && reply.text().equals(state.name()))
                .findFirst()
                .orElse(State.SILENT);
    }

    @Override
    public void received(Link link, Message message) {
        if (message instanceof Query query) {
            link.send(
                    new Reply(
                            query.id(),
                            answers.containsKey(query.verb()),
                            answers.getOrDefault(query.verb(), "it is being upgraded")),
                    0);
        }
    }

    @Override
    public void opened(Link link) {}

    @Override
    public void closed(Link link, String reason) {}

    @Override
    public long tick(long now) {
        return Long.MAX_VALUE;
    }
}
