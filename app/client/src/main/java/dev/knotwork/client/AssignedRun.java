package dev.knotwork.client;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.protocol.Address;
import dev.knotwork.protocol.RunMessage.Open;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Gives each session its run. That is a new one, but for the run that the cluster has chosen for a submitted {@code main}. */
public final class AssignedRun {
    /** Holds the pass of a submitted {@code main}, by which all its sessions act for its submitter. */
    public static final String PASS = "KNOTWORK_PASS";

    private record Assignment(long run, Predicate<String> names) {}

    @GuardedBy("AssignedRun.class")
    private static @Nullable Assignment unused;

    private AssignedRun() {}

    /** @param names the first session with such a name takes the run */
    public static synchronized void set(long run, Predicate<String> names) {
        unused = new Assignment(run, names);
    }

    /** The assigned run, if it is this session's. */
    static synchronized @Nullable Open take(String name) {
        Assignment own = unused;
        if (own == null || !own.names.test(name)) {
            return null;
        }
        unused = null;
        return new Open(own.run, name, user());
    }

    /** Whether this process is a submitted {@code main}, and these are its own cluster's addresses. */
    static boolean isHostedBy(List<Address> addresses) {
        List<String> own =
                List.of(System.getenv().getOrDefault("KNOTWORK_CLUSTER", "").split(",", -1));
        return System.getenv(PASS) != null
                && addresses.stream().map(Address::toString).anyMatch(own::contains);
    }

    static Open fresh(String name) {
        return new Open(new SecureRandom().nextLong(), name, user());
    }

    private static String user() {
        return Objects.requireNonNullElse(System.getenv(PASS), System.getProperty("user.name"));
    }
}
