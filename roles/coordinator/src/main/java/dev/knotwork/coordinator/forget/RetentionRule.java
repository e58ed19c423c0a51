package dev.knotwork.coordinator.forget;

import dev.knotwork.store.forget.Forget;
import dev.knotwork.store.forget.Forgetting;
import dev.knotwork.store.forget.ShardOrder;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the standing rule for how long results are kept. Every coordinator has one, and the control leader's does
 * what the {@code forget} command would, again and again.
 *
 * <p>The rule keeps the disks from filling. It is off until an operator sets it, because a forgotten result must be
 * computed again, and only the operator knows which reruns matter. Set it when {@code status} says that the disks will not
 * last. See journal/census.md.
 */
public final class RetentionRule implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RetentionRule.class);

    /** With this many passes in the rule's age, a result outlasts that age by an eighth at most. */
    private static final int PASSES_PER_AGE = 8;

    private static final Duration LEAST_PAUSE = Duration.ofSeconds(5);
    private static final Duration MOST_PAUSE = Duration.ofHours(6);

    /** A pass that failed is repeated this soon. Somebody else's forgetting is left alone until it has stood still for as long. */
    private static final Duration RETRY = Duration.ofSeconds(30);

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("retention").daemon().factory());
    private final Supplier<Optional<Duration>> rule;
    private final Leaders leaders;
    private final ForgettingWatch others = new ForgettingWatch();
    private Duration age = Duration.ZERO;
    private long dueAt;
    private int unswept;
    private volatile @Nullable String trouble;

    /** @param rule gives the age, if one is set and this coordinator leads the control group */
    public RetentionRule(Supplier<Optional<Duration>> rule, Leaders leaders) {
        this.rule = rule;
        this.leaders = leaders;
        var _ = thread.scheduleWithFixedDelay(this::check, 1, 1, TimeUnit.SECONDS);
    }

    /** What to tell an operator, if the rule is this coordinator's to carry out and is not working. */
    public Optional<String> trouble() {
        return Optional.ofNullable(trouble);
    }

    private void check() {
        try {
            Duration before = age;
            age = rule.get().orElse(Duration.ZERO);
            if (age.isZero()) {
                trouble = null;
            } else if (!age.equals(before) || System.nanoTime() - dueAt >= 0) {
                pass();
            }
        } catch (IOException | RuntimeException | Error e) {
            LOG.warn("The retention rule could not be carried out, and will be tried again: {}", e.toString());
            if (!Forget.OVERTAKEN.equals(e.getMessage())) {
                trouble = "could not carry out the retention rule, and will try again: " + e;
            }
            pause(RETRY);
        }
    }

    private void pass() throws IOException {
        if (others.isUnderWay(leaders.giveAll(new ShardOrder.Look()))) {
            pause(RETRY);
            return;
        }
        Forgetting.Outcome outcome = Forgetting.run(leaders, age, Forgetting.FirstAnswers.KEEP, new SecureRandom());
        if (!outcome.swept()) {
            LOG.warn("The retention rule freed results but no content, because {}", leaders.obstacle());
        }
        // One census may fail by the chance of a worker coming or going.
        unswept = outcome.swept() ? 0 : unswept + 1;
        trouble = unswept > 1 ? "frees no content under the retention rule, because " + leaders.obstacle() + "." : null;
        pause(Duration.ofMillis(
                Math.clamp(age.toMillis() / PASSES_PER_AGE, LEAST_PAUSE.toMillis(), MOST_PAUSE.toMillis())));
    }

    private void pause(Duration time) {
        dueAt = System.nanoTime() + time.toNanos();
    }

    /** A forgetting may stop at any point, so this does not wait for one. */
    @Override
    public void close() {
        thread.shutdownNow();
    }
}
