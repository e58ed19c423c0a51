package dev.knotwork.backup;

import dev.knotwork.KnotworkException;
import dev.knotwork.coordinator.control.BackupReport;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.Stripes;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Map;
import java.util.function.Supplier;

/** Tells the cluster how a {@link Schedule} fares, for {@code health}, and learns from the answers where its machines are. */
public final class Reporter implements AutoCloseable {
    private static final Duration PAUSE = Duration.ofSeconds(1);

    /** A failure that is shorter, as during an election, is not worth an alarm. */
    private static final Duration GRACE = Duration.ofSeconds(20);

    enum Job {
        BACKUPS,
        ORDERS
    }

    /** What is wrong from a time on, unless the job has worked again by then. */
    private record Alarm(Instant from, String trouble) {}

    private final Supplier<Stripes> finder;
    private final CoordinatorLinks coordinators;
    private final String place;
    private final Map<Job, Alarm> alarms = new EnumMap<>(Job.class);
    private volatile Stripes stripes;
    private volatile boolean isAnswered;

    /** @param finder asks at the addresses that the command was given */
    public Reporter(Supplier<Stripes> finder, Credentials credentials, BackupPlace place) {
        this.finder = finder;
        this.stripes = finder.get();
        this.coordinators = new CoordinatorLinks(credentials);
        this.place = place.toString();
    }

    public Stripes stripes() {
        return stripes;
    }

    /** For when no known machine tells where the others are, as after a restore at new addresses under the same names. */
    void findAgain() {
        try {
            if (!isAnswered) {
                stripes = finder.get();
            }
        } catch (KnotworkException _) {
            // The failure that led to this has been told.
        }
    }

    /** @param within how soon it must work again */
    synchronized void works(Job job, Duration within) {
        Instant now = Instant.now();
        String what = job == Job.BACKUPS ? "No backup has been finished" : "No orders have been copied";
        alarms.put(job, new Alarm(now.plus(within).plus(GRACE), what + " since " + now + "."));
    }

    synchronized void fails(Job job, String trouble) {
        alarms.merge(
                job,
                new Alarm(Instant.now().plus(GRACE), trouble),
                (old, next) -> old.from.isBefore(next.from) ? new Alarm(old.from, trouble) : next);
    }

    /** Runs until it is interrupted. A place has a schedule from its first backup on, since the command ends if that fails. */
    public void keepReporting() throws IOException {
        for (; ; CoordinatorLinks.pause(PAUSE)) {
            Collection<BackupReport.Answer> answers = coordinators.report(stripes.controlMembers(), report());
            isAnswered = !answers.isEmpty();
            answers.stream()
                    .max(Comparator.comparing(BackupReport.Answer::leads)
                            .thenComparing(answer -> answer.stripes().moves().size()))
                    .ifPresent(answer -> stripes = answer.stripes());
        }
    }

    private synchronized BackupReport report() {
        String trouble = alarms.values().stream()
                .filter(alarm -> alarm.from.isBefore(Instant.now()))
                .map(Alarm::trouble)
                .findFirst()
                .orElse("");
        return new BackupReport(
                place,
                alarms.containsKey(Job.BACKUPS) ? BackupReport.State.RUNNING : BackupReport.State.STARTING,
                trouble);
    }

    /** Has {@code health} expect no more backups in the place, and returns whether it did until now. */
    public boolean endSchedule() throws IOException {
        BackupReport end = new BackupReport(place, BackupReport.State.ENDED, "");
        return CoordinatorLinks.patiently(
                "its schedules",
                () -> coordinators.report(stripes.controlMembers(), end).stream()
                        .filter(BackupReport.Answer::leads)
                        .findAny()
                        .orElseThrow(() -> new CoordinatorLinks.Refused("none leads that has this release"))
                        .wasScheduled());
    }

    @Override
    public void close() {
        coordinators.close();
    }
}
