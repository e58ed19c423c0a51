package dev.knotwork.coordinator.control;

import dev.knotwork.values.Jdk;
import dev.knotwork.values.Rules;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Decides when a run's calls have waited long enough for a worker with their caller's JDK and {@link Rules}. */
final class MissingJdk {
    /** Workers that are started together do not connect together. */
    private static final long WAIT_NANOS = 5_000_000_000L;

    private long waitUntil = Long.MAX_VALUE;
    private boolean noticed;

    /**
     * The error that the calls should now end with, if any. With no worker at all they wait, as they do for one that may be
     * restarting.
     *
     * @param waiting whether the run has unanswered calls
     * @param log takes a line for the run's user
     */
    Optional<String> check(String jdk, boolean waiting, Fleet fleet, Consumer<String> log, long now) {
        Set<String> present = fleet.jdks();
        if (!waiting || present.isEmpty() || present.contains(jdk) || jdk.equals(Jdk.UNKNOWN)) {
            waitUntil = Long.MAX_VALUE;
            noticed = false;
            return Optional.empty();
        }
        waitUntil = Math.min(waitUntil, now + WAIT_NANOS);
        if (now < waitUntil || (noticed && fleet.expects(jdk))) {
            return Optional.empty();
        }
        boolean isRelease = present.stream().map(Rules::jdkOf).anyMatch(Rules.jdkOf(jdk)::equals);
        String problem = isRelease
                ? "No worker with your JDK has the rules of your release of Knotwork."
                : "No worker has your JDK, which is " + jdk + ".";
        if (fleet.expects(jdk)) {
            noticed = true;
            log.accept(problem + " Waiting a minute at most, since one may be restarting.");
            return Optional.empty();
        }
        String error = problem + " Another can give other answers. Install yours on a worker and restart that, or"
                + " run your program on what the workers have: " + String.join(" or ", present) + ".";
        log.accept(error);
        return Optional.of(error);
    }
}
