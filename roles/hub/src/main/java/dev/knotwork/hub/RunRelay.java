package dev.knotwork.hub;

import dev.knotwork.protocol.AnswerBlock;
import dev.knotwork.protocol.Level;
import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.Loss;
import dev.knotwork.protocol.Ration;
import dev.knotwork.protocol.Task;
import dev.knotwork.protocol.WorkMessage.Answer;
import dev.knotwork.protocol.WorkMessage.Demand;
import dev.knotwork.protocol.WorkMessage.FailedHere;
import dev.knotwork.protocol.WorkMessage.Tasks;
import dev.knotwork.protocol.relay.Market;
import dev.knotwork.protocol.relay.Patience;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** A hub's part in one run: it runs the market of its workers, and stands for them all in the control leader's. */
final class RunRelay {
    /** The least time between two Demands. */
    private static final long GAP_NANOS = 1_000_000;

    private final long run;
    private final Upstream control;

    /** Whether a worker may be given more than it wants. */
    private final Predicate<Link> takesWork;

    private final Market market;
    final RunningWords running;
    private final AnswerBlock answers;

    /** The least patience of the answers that have not been sent. */
    private long answerPatience = Long.MAX_VALUE;

    private boolean backlog;

    /** The workers that get none of its calls. */
    List<String> barred = List.of();

    /** This hub's position as the control leader has it. */
    private Demand reported;

    private long received;

    /** How many tasks the control leader has asked for and not had. */
    private int owed;

    private Debt debt = Debt.NONE;
    private long nextReport;
    private long due;

    /** What the control leader must be sent, whether or not anything has changed. */
    private enum Debt {
        NONE,
        TASKS,
        DEMAND
    }

    RunRelay(long run, Upstream control, Workers workers, Predicate<Link> isLate, Ration wordBytes) {
        this.run = run;
        this.control = control;
        this.running = new RunningWords(control, wordBytes);
        this.takesWork = workers::takesWork;
        this.market = new Market(run, isLate, workers::slotsOf);
        this.answers = new AnswerBlock(run, block -> control.send(block, answerPatience));
        this.reported = new Demand(run, 0, 0, false, 0);
    }

    /** The run is listed as open. The leader may have only now heard of it, and have dropped an earlier Demand. */
    void listed(boolean backlog) {
        this.backlog = backlog;
        debt = debt == Debt.NONE ? Debt.DEMAND : debt;
        due = 0;
    }

    /** Starts afresh with a new control leader. The workers keep what they have. */
    void newLeader() {
        if (Level.inForce() >= 2) {
            market.tellDealt(
                    Objects.requireNonNull(control.leader()), control.greeting().term());
        }
        reported = new Demand(run, 0, 0, false, 0);
        received = 0;
        owed = 0;
        debt = Debt.NONE;
        due = 0;
    }

    void demand(Link worker, Demand demand, long now) {
        market.demand(worker, demand, now);
        due = 0;
    }

    void answer(Link worker, Answer answer) {
        market.answered(answer.ticket());
        answerPatience = Math.min(answerPatience, Patience.upFrom(worker));
        answers.add(answer);
    }

    void flush() {
        answers.flush();
        answerPatience = Long.MAX_VALUE;
    }

    void failed(FailedHere failed) {
        failed.task().stream().map(Task::ticket).filter(Objects::nonNull).forEach(market::answered);
        control.send(failed, 0);
    }

    void retry(List<Task> tasks, Stream<Link> chosen) {
        chosen.filter(takesWork)
                .findFirst()
                .ifPresentOrElse(worker -> market.forceOn(worker, tasks), () -> sendUp(tasks));
        due = 0;
    }

    void give(int count) {
        owed = Math.max(owed, count);
        debt = Debt.TASKS;
        due = 0;
    }

    void fromControl(List<Task> tasks) {
        int count = Task.count(tasks);
        received += count;
        reported = new Demand(run, Math.max(0, reported.want() - count), reported.spare(), false, received);
        // A new control leader may deal again what the workers here are still running.
        sendUp(market.force(market.deal(market.undealt(tasks), null), takesWork));
        due = 0;
    }

    void fromWorker(Link worker, List<Task> tasks) {
        boolean asked = market.gave(worker, tasks.size());
        List<Task> rest = market.takeBack(worker, tasks);
        if (owed > 0) {
            rest = market.dealToIdle(rest);
            int count = Math.min(owed, rest.size());
            owed -= count;
            sendUp(rest.subList(0, count));
            rest = rest.subList(count, rest.size());
        }
        rest = market.deal(rest, worker);
        // A worker that gives unasked is shedding work, which is better queued above than forced on its neighbours.
        sendUp(asked ? market.force(rest, takesWork) : rest);
        due = 0;
    }

    void closed(Link worker, Loss loss) {
        running.closed(worker, loss);
        sendUp(market.deal(market.closed(worker, loss), null));
        due = 0;
    }

    /** Has a worker's calls dealt again. They go up, as whatever has cut it off may reach its neighbours too. */
    void recall(Link worker, Loss loss) {
        sendUp(market.recall(worker, loss));
        due = 0;
    }

    /** Some worker has become late, or has been heard again. */
    void reconsider() {
        due = 0;
    }

    /** Steals, and tells the control leader what has changed. Returns when to call it again. */
    long tick(long now) {
        flush();
        if (now < due) {
            return due;
        }
        market.tick(now);
        if (!backlog) {
            market.steal(owed, now);
        }
        due = market.tick(now);
        Market.Totals totals = market.totals();
        if (totals.asked() == 0) {
            owed = 0;
        }
        if (owed > 0) {
            return due;
        }
        if (debt == Debt.TASKS) {
            control.send(new Tasks(run, List.of()), 0);
        }
        Demand position = position(totals);
        if (debt != Debt.NONE || (now >= nextReport && differs(position))) {
            debt = Debt.NONE;
            reported = position;
            nextReport = now + GAP_NANOS;
            control.send(position, 0);
        } else if (differs(position)) {
            due = Math.min(due, nextReport);
        }
        return due;
    }

    /** What the workers want and cannot get from each other. */
    private Demand position(Market.Totals totals) {
        if (backlog) {
            return new Demand(run, totals.want(), 0, totals.idleNeed() > 0, received);
        }
        int local = totals.asked() + totals.spare();
        return new Demand(run, Math.max(0, totals.need() - local), totals.spare(), totals.idleNeed() > local, received);
    }

    private boolean differs(Demand position) {
        return position.idle() != reported.idle()
                || apart(position.want(), reported.want(), 4)
                || apart(position.spare(), reported.spare(), 2);
    }

    /** Whether two counts differ by more than one part in {@code parts} of the larger. */
    private static boolean apart(int a, int b, int parts) {
        return Math.abs(a - b) > Math.max(a, b) / parts;
    }

    private void sendUp(List<Task> tasks) {
        Link leader = control.leader();
        if (leader != null && !tasks.isEmpty()) {
            debt = debt == Debt.TASKS ? Debt.DEMAND : debt;
            Market.send(leader, run, tasks, 0);
        }
    }
}
