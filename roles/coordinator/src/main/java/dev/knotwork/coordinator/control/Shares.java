package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.NodeMessage.Report;
import dev.knotwork.protocol.WorkMessage;
import dev.knotwork.protocol.WorkMessage.Share;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Says whose share each run draws on, and with what weight. Each worker shares out its own time, which is right for the
 * cluster but for two cases.
 *
 * <p>A user whose work is on few workers could not use their share of the others, so they count for more where they are.
 * And a run with a small share may have begun a call that one with a large share waits for, so it borrows that one's.
 */
final class Shares {
    private static final long LOOK_NANOS = 1_000_000_000;
    private static final long LOAN_NANOS = 3_000_000_000L;
    private static final long SEARCH_NANOS = 50_000_000;
    private static final int FEW_RUNS = 4;

    /** Work may spread to every worker before the next look, so the weight is raised no more than this. */
    private static final int MOST_RAISE = 16;

    /** A run lends only if its part is this many times the other's. */
    private static final int LENDING_RATIO = 4;

    private record Loan(String lender, long until) {}

    private final Weights weights;
    private final Map<Long, Run> open;
    private final Fleet fleet;
    private final Map<String, Integer> raises = new HashMap<>();
    private final Map<Long, Loan> loans = new HashMap<>();
    private final Map<Long, Long> nextSearch = new HashMap<>();

    /** The weight of each run that has unfinished calls: its user's, divided among their runs. */
    private final Map<Long, Double> parts = new HashMap<>();

    private long nextLook;

    Shares(Weights weights, Map<Long, Run> open, Fleet fleet) {
        this.weights = weights;
        this.open = open;
        this.fleet = fleet;
    }

    /** Whether the workers should be asked who has the calls that this run waits for. */
    boolean searchesFor(long run, long now) {
        if (now < nextSearch.getOrDefault(run, now)
                || parts.keySet().stream().noneMatch(other -> mayLend(run, other))) {
            return false;
        }
        nextSearch.put(run, now + SEARCH_NANOS);
        return true;
    }

    void heldUp(WorkMessage.HeldUp news, long now) {
        Run waiter = open.get(news.run());
        Run holder = open.get(news.by());
        if (waiter != null && holder != null && mayLend(waiter.id, holder.id)) {
            loans.put(holder.id, new Loan(waiter.user(), now + LOAN_NANOS));
            assign(holder);
        }
    }

    private boolean mayLend(long lender, long borrower) {
        return parts.getOrDefault(lender, 0.0) >= LENDING_RATIO * parts.getOrDefault(borrower, Double.MAX_VALUE);
    }

    void assign(Run run) {
        Loan loan = loans.get(run.id);
        String user = loan == null ? run.user() : loan.lender();
        run.share = new Share(user, weights.of(user) * raises.getOrDefault(user, 1));
    }

    void tick(long now) {
        if (now < nextLook) {
            return;
        }
        nextLook = now + LOOK_NANOS;
        loans.values().removeIf(loan -> now >= loan.until());
        nextSearch.clear();
        parts.clear();
        raises.clear();
        Map<String, List<Run>> busy = busy();
        busy.forEach((user, runs) -> runs.forEach(run -> parts.put(run.id, weights.of(user) / runs.size())));
        if (busy.size() > 1) {
            raiseTheConfined();
        }
        open.values().forEach(this::assign);
    }

    private void raiseTheConfined() {
        Map<String, Integer> reached = new HashMap<>();
        for (Report report : fleet.reports()) {
            report.wants().stream()
                    .flatMap(want -> Stream.ofNullable(open.get(want.run())))
                    .map(Run::user)
                    .distinct()
                    .forEach(user -> reached.merge(user, report.slots(), Integer::sum));
        }
        int all = fleet.slots();
        // Powers of two change seldom, and every worker is told of each change.
        reached.forEach((user, slots) ->
                raises.put(user, Integer.highestOneBit(Math.clamp(all / Math.max(1, slots), 1, MOST_RAISE))));
    }

    boolean hasFewRuns(String user) {
        return open.values().stream().filter(run -> run.user().equals(user)).count() < FEW_RUNS;
    }

    /** Where a run's user stands among those who have unfinished calls. */
    JobAdmission.Standing standing(Run run) {
        Map<String, List<Run>> others = busy();
        List<Run> own = Objects.requireNonNullElse(others.remove(run.user()), List.of());
        double weight = weights.of(run.user());
        return new JobAdmission.Standing(
                weight
                        / (weight
                                + others.keySet().stream()
                                        .mapToDouble(weights::of)
                                        .sum()),
                own.size(),
                own.stream().mapToLong(each -> each.backlog.calls()).sum(),
                own.stream().mapToLong(each -> each.backlog.bytes()).sum());
    }

    private Map<String, List<Run>> busy() {
        return open.values().stream()
                .filter(run -> !run.jobs.isEmpty())
                .collect(Collectors.groupingBy(Run::user, HashMap::new, Collectors.toList()));
    }
}
