package dev.knotwork.coordinator;

import dev.knotwork.coordinator.control.Control;
import dev.knotwork.coordinator.control.ForgetJobs;
import dev.knotwork.coordinator.control.ForgetJobs.Job;
import dev.knotwork.coordinator.control.Hold;
import dev.knotwork.coordinator.forget.Leaders;
import dev.knotwork.coordinator.growth.Repeater;
import dev.knotwork.coordinator.growth.Repeater.Next;
import dev.knotwork.protocol.Address;
import dev.knotwork.store.forget.Forget;
import dev.knotwork.store.forget.Forgetting;
import dev.knotwork.store.forget.ShardOrder.Step;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the control leader carry out the {@link ForgetJobs}, one after another, and between them the standing rule for how
 * long results are kept.
 *
 * <p>The rule keeps the disks from filling. It is off until an operator sets it, because a forgotten result must be
 * computed again, and only the operator knows which reruns matter. Set it when {@code status} says that the disks will not
 * last. See journal/census.md.
 */
final class Forgetter implements Repeater.Step {
    private static final Logger LOG = LoggerFactory.getLogger(Forgetter.class);

    /** With this many passes in the rule's age, a result outlasts that age by an eighth at most. */
    private static final int PASSES_PER_AGE = 8;

    private static final Duration LEAST_PAUSE = Duration.ofSeconds(5);
    private static final Duration MOST_PAUSE = Duration.ofHours(6);

    /** A job or a pass that failed is repeated this soon. */
    private static final Duration RETRY = Duration.ofSeconds(30);

    private record Failure(Job job, String reason, long retryAt) {}

    private final ControlMember member;
    private final Address own;
    private final Leaders anyLeaders;
    private Duration age = Duration.ZERO;
    private long passAt;
    private int unswept;
    private volatile @Nullable Failure failure;
    private volatile @Nullable String ruleTrouble;

    Forgetter(ControlMember member, Address own, Leaders leaders) {
        this.member = member;
        this.own = own;
        anyLeaders = leaders;
    }

    /** What to tell an operator, if forgetting is this coordinator's to do and is not working. */
    Optional<String> trouble() {
        return Optional.ofNullable(failure)
                .map(last -> "could not finish a forget, and will try again: " + last.reason())
                .or(() -> Optional.ofNullable(ruleTrouble));
    }

    @Override
    public Next take() {
        Optional<ForgetJobs> jobs = member.read(Control::forgetJobs);
        List<Job> waiting = jobs.map(this::waiting).orElse(List.of());
        if (waiting.isEmpty()) {
            failure = null;
            age = followRule(jobs);
            return Next.SOON;
        }
        Job job = waiting.getFirst();
        Failure last = failure;
        if (last == null || !last.job().equals(job) || System.nanoTime() - last.retryAt() >= 0) {
            attempt(jobs.get(), job);
        } else if (waiting.size() > 1) {
            // The later one may be the cure, and it finishes whatever this one has retired.
            LOG.warn("A forget that has failed gives way to a later one");
            end(jobs.get(), job, null, last.reason());
        }
        return Next.SOON;
    }

    private void attempt(ForgetJobs jobs, Job job) {
        Leaders leaders = leadersFor(jobs, new Leaders.Watcher() {
            @Override
            public void say(String line) {
                tell(jobs, to -> to.say(job, line));
            }

            @Override
            public void stepped(int shard, Step step) {
                tell(jobs, to -> to.stepped(job, step));
                say(String.format(Locale.ROOT, "Shard %d: %,d results", shard, step.results()));
            }

            @Override
            public Duration extraWait() {
                return waiting(jobs).size() > 1 ? Duration.ZERO : job.censusWait();
            }
        });
        try {
            if (job.lacksCut()) {
                long now = leaders.now();
                var _ = member.await(control -> ifCurrent(control, jobs).map(current -> current.fixCut(job, now)));
            } else {
                Forgetting.Outcome outcome = leaders.carryOut(job.order());
                end(jobs, job, outcome, leaders.obstacle());
            }
            failure = null;
        } catch (IOException | RuntimeException | Error e) {
            LOG.warn("A forget could not be finished, and will be tried again: {}", e.toString());
            // Only the last orders of an earlier control leader can overtake it, and the next try comes after those.
            if (isCurrent(jobs) && !Forget.OVERTAKEN.equals(e.getMessage())) {
                String reason = Objects.requireNonNullElse(e.getMessage(), e.toString());
                failure = new Failure(job, reason, System.nanoTime() + RETRY.toNanos());
                tell(jobs, to -> to.failed(job, reason));
            }
        }
    }

    /** Returns the rule's age, which is zero if there is none for this coordinator to follow. */
    private Duration followRule(Optional<ForgetJobs> jobs) {
        Duration rule = jobs.flatMap(_ -> member.read(Control::retention)).orElse(Duration.ZERO);
        if (rule.isZero()) {
            ruleTrouble = null;
        } else if (!rule.equals(age) || System.nanoTime() - passAt >= 0) {
            Duration pause = pass(leadersFor(jobs.orElseThrow(), LOG::debug), rule);
            passAt = System.nanoTime() + pause.toNanos();
        }
        return rule;
    }

    /** Returns how soon the next is due. */
    private Duration pass(Leaders leaders, Duration rule) {
        try {
            Forgetting.Outcome outcome = leaders.forgetOlderThan(rule);
            if (!outcome.swept()) {
                LOG.warn("The retention rule freed results but no content, because {}", leaders.obstacle());
            }
            // One census may fail by the chance of a worker coming or going.
            unswept = outcome.swept() ? 0 : unswept + 1;
            ruleTrouble = unswept > 1
                    ? "frees no content under the retention rule, because " + leaders.obstacle() + "."
                    : null;
            return Duration.ofMillis(
                    Math.clamp(rule.toMillis() / PASSES_PER_AGE, LEAST_PAUSE.toMillis(), MOST_PAUSE.toMillis()));
        } catch (IOException | RuntimeException | Error e) {
            LOG.warn("The retention rule could not be carried out, and will be tried again: {}", e.toString());
            ruleTrouble = "could not carry out the retention rule, and will try again: " + e;
            return RETRY;
        }
    }

    private Leaders leadersFor(ForgetJobs jobs, Leaders.Watcher watcher) {
        return anyLeaders.forWorkOf(own, () -> isCurrent(jobs), watcher);
    }

    /** Each term of a control leader has its own, and none has any under a {@link Hold}. */
    private boolean isCurrent(ForgetJobs jobs) {
        return member.read(control -> ifCurrent(control, jobs)).isPresent();
    }

    private static Optional<ForgetJobs> ifCurrent(Control control, ForgetJobs jobs) {
        return control.forgetJobs().filter(jobs::equals);
    }

    private List<Job> waiting(ForgetJobs jobs) {
        return member.read(control -> ifCurrent(control, jobs).map(ForgetJobs::waiting))
                .orElse(List.of());
    }

    private void tell(ForgetJobs jobs, Consumer<ForgetJobs> news) {
        member.loop().execute(() -> news.accept(jobs));
    }

    private void end(ForgetJobs jobs, Job job, Forgetting.@Nullable Outcome outcome, String reason) {
        var _ = member.await(control -> ifCurrent(control, jobs).map(current -> current.end(job, outcome, reason)));
    }
}
