package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.NodeMessage.StartMain;
import dev.knotwork.protocol.RunMessage.Ending;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.SubmittedRun.Exit;
import dev.knotwork.protocol.SubmittedRun.Stored;
import dev.knotwork.values.Jdk;
import dev.knotwork.values.Key;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one attempt of each submitted run's {@code main} going on some worker, until one has ended. */
final class Mains {
    private static final Logger LOG = LoggerFactory.getLogger(Mains.class);

    private static final long CHECK_NANOS = 250_000_000;

    /** Ten seconds, which covers a change of hub. Counting checks leaves out the time for which this leader was paused. */
    private static final int MOST_SILENT_CHECKS = 40;

    /** A run fails once its losses weigh this much, since it may be what destroys its machines. */
    private static final int MOST_LOSSES = 12;

    /** How long an unfit worker is left alone. It is reported for twice as long, which spans its next try. */
    private static final long REST_NANOS = 15_000_000_000L;

    private static final int DRAIN = 0;
    private static final int LOSS = 1;
    private static final int CRASH = 4;

    /** Each is a JVM. A user's second one needs a worker with fewer, so that many runs of one user keep nobody else waiting. */
    private static final int MOST_ON_A_WORKER = 16;

    private static final int MOST_FOR_A_FURTHER_RUN = 4;

    /** Those of a process that SIGHUP, SIGINT, SIGKILL or SIGTERM has ended. */
    private static final Set<Integer> SIGNALLED = Set.of(129, 130, 137, 143);

    private final Submissions submissions;
    private final RunBook runs;
    private final Fleet fleet;
    private final Passes passes;
    private final InstantSource clock;

    /** By the id of an attempt's run. */
    private final Map<Long, Integer> silentChecks = new HashMap<>();

    /** The workers on which each open submission has lost an attempt. */
    private final Map<Long, Set<String>> tried = new HashMap<>();

    /** Those of them on which it failed while they lived. It waits for any other worker, before it goes back to one. */
    private final Map<Long, Set<String>> failedOn = new HashMap<>();

    private record Unfit(String why, long since) {}

    /** The workers that have lately been unable to start any {@code main}. */
    private final Map<String, Unfit> unfit = new TreeMap<>();

    private long nextCheck;

    Mains(Submissions submissions, RunBook runs, Fleet fleet, Passes passes, InstantSource clock) {
        this.submissions = submissions;
        this.runs = runs;
        this.fleet = fleet;
        this.passes = passes;
        this.clock = clock;
    }

    void heard(Submission running) {
        silentChecks.remove(running.latestRun());
    }

    /** Keeps what the attempt left, unless something other than the program has ended it and it may try again. */
    void exited(Submission running, Exit exit, boolean chosen, long now) {
        Run run = runs.find(running.latestRun());
        Ending goodbye = run == null ? null : run.ending();
        boolean ownEnd = SIGNALLED.contains(exit.status())
                ? goodbye == Ending.FAILED
                : exit.status() == 0 || (goodbye != null && goodbye != Ending.CANCELLED);
        if (chosen || ownEnd || running.attempt().losses() + CRASH >= MOST_LOSSES) {
            end(running, exit.status() == 0 && exit.whole() ? Ending.FINISHED : Ending.FAILED, exit, now);
        } else {
            lose(running, CRASH, "was cut short with status " + exit.status() + ".", now);
        }
    }

    void failed(Submission running, String why, long now) {
        failedOn.computeIfAbsent(running.id(), _ -> new HashSet<>())
                .add(running.attempt().worker());
        lose(running, LOSS, "failed: " + why, now);
    }

    void unfit(Submission running, String why, long now) {
        unfit.put(running.attempt().worker(), new Unfit(why, now));
        lose(running, DRAIN, "could not start: " + why, now);
    }

    Stream<Status.Sick> unfitWorkers() {
        return unfit.entrySet().stream()
                .filter(each -> fleet.places(Jdk.UNKNOWN)
                        .anyMatch(place -> place.worker().equals(each.getKey())))
                .map(each -> new Status.Sick(
                        Status.Role.WORKER,
                        each.getKey(),
                        Status.Symptom.BARRED,
                        "cannot start the main of a submitted run (" + each.getValue().why + ")",
                        false));
    }

    private boolean isResting(Fleet.Place place) {
        Unfit trouble = unfit.get(place.worker());
        return trouble != null && nextCheck - trouble.since < REST_NANOS;
    }

    void returned(Submission running, long now) {
        lose(running, DRAIN, "was handed back, because that worker was told to stop.", now);
    }

    void cancel(Submission open, long now) {
        end(open, Ending.CANCELLED, null, now);
    }

    /** The inputs and outputs that the runs need, or would need to start again. */
    List<Key> cited() {
        return submissions.latest().stream()
                .flatMap(each -> each.content().stream()
                        .flatMap(content ->
                                Stream.of(content, each.order().request().inputs())))
                .map(Stored::key)
                .toList();
    }

    /** A run whose output is gone starts again, and one whose inputs are gone too fails. */
    void contentLost(Set<Key> gone, long now) {
        for (Submission each : List.copyOf(submissions.latest())) {
            if (each.content().filter(content -> gone.contains(content.key())).isEmpty()) {
                continue;
            }
            if (gone.contains(each.order().request().inputs().key())) {
                end(
                        each.reopened("Its files were among what the cluster lost. Submit it again."),
                        Ending.FAILED,
                        null,
                        now);
            } else {
                submissions.put(
                        each.reopened("Its output was among what the cluster lost, so it starts again."), () -> {});
            }
        }
    }

    /** Returns when to call it again. */
    long tick(long now) {
        if (now >= nextCheck) {
            nextCheck = now + CHECK_NANOS;
            unfit.values().removeIf(trouble -> now - trouble.since > 2 * REST_NANOS);
            inState(Status.State.RUNNING).forEach(running -> check(running, now));
            startWaiting();
        }
        return nextCheck;
    }

    private List<Submission> inState(Status.State state) {
        return submissions.open().stream().filter(each -> each.state() == state).toList();
    }

    private void check(Submission running, long now) {
        Run run = runs.find(running.latestRun());
        if (silentChecks.merge(running.latestRun(), 1, Integer::sum) > MOST_SILENT_CHECKS
                || (run != null && run.hasLostClient(now))) {
            lose(running, LOSS, "was lost.", now);
        }
    }

    void startWaiting() {
        Map<String, Integer> counts = new HashMap<>();
        Set<String> served = new HashSet<>();
        for (Submission running : inState(Status.State.RUNNING)) {
            counts.merge(running.attempt().worker(), 1, Integer::sum);
            served.add(running.user());
        }
        Map<String, List<Fleet.Place>> places = new HashMap<>();
        Set<String> full = new HashSet<>();
        for (Submission waiting : inState(Status.State.WAITING)) {
            if (full.contains(waiting.user())) {
                continue;
            }
            int most = served.add(waiting.user()) ? MOST_ON_A_WORKER : MOST_FOR_A_FURTHER_RUN;
            Set<String> avoided = tried.getOrDefault(waiting.id(), Set.of());
            Set<String> failed = failedOn.getOrDefault(waiting.id(), Set.of());
            List<Fleet.Place> all =
                    places.computeIfAbsent(waiting.order().request().jdk(), this::placesFor);
            List<Fleet.Place> others = all.stream()
                    .filter(place -> !failed.contains(place.worker()))
                    .toList();
            (others.isEmpty() ? all : others)
                    .stream()
                            .filter(place -> counts.getOrDefault(place.worker(), 0) < most)
                            .min(Comparator.<Fleet.Place, Boolean>comparing(place -> avoided.contains(place.worker()))
                                    .thenComparing(place -> counts.getOrDefault(place.worker(), 0)))
                            .ifPresentOrElse(
                                    place -> {
                                        counts.merge(place.worker(), 1, Integer::sum);
                                        start(waiting, place);
                                    },
                                    () -> full.add(waiting.user()));
        }
    }

    /** On its submitter's JDK it shares results with that user's other runs. */
    private List<Fleet.Place> placesFor(String jdk) {
        List<Fleet.Place> alike = fleet.places(jdk).toList();
        return (alike.isEmpty() ? fleet.places(Jdk.UNKNOWN) : alike.stream())
                .filter(place -> !isResting(place))
                .toList();
    }

    /** The order is never repeated, by any leader, so no two processes make calls in one run. */
    private void start(Submission waiting, Fleet.Place place) {
        String pass = Passes.issue();
        Submission next = waiting.startedOn(place.worker(), pass);
        while (runs.find(next.latestRun()) != null) {
            next = next.startedOn(place.worker(), pass); // Another client has taken that id.
        }
        StartMain order = new StartMain(
                place.worker(),
                next.id(),
                next.latestRun(),
                pass,
                next.order().request().inputs().key());
        submissions.put(next, () -> place.hub().send(order, 0));
    }

    private void lose(Submission running, int weight, String why, long now) {
        Submission next = running.lost(weight, why);
        LOG.info("Run {}: {}", "%016x".formatted(running.id()), next.attempt().note());
        if (next.attempt().losses() >= MOST_LOSSES) {
            end(next, Ending.FAILED, null, now);
        } else {
            tried.computeIfAbsent(running.id(), _ -> new HashSet<>())
                    .add(running.attempt().worker());
            shutOut(running, now);
            submissions.put(next, () -> {});
        }
    }

    private void end(Submission open, Ending ending, @Nullable Exit exit, long now) {
        tried.remove(open.id());
        failedOn.remove(open.id());
        shutOut(open, now);
        submissions.put(open.ended(new Submission.End(ending, clock.millis(), exit, false)), () -> {});
    }

    private void shutOut(Submission open, long now) {
        silentChecks.remove(open.latestRun());
        passes.cancelRunsOf(open, now);
    }
}
