package dev.knotwork.protocol;

import java.util.List;
import java.util.Objects;

/**
 * What an operator needs to know of the credentials that a node uses now. The dates are in seconds since 1970, and are those of
 * the certificate that ends first, of its own and its authorities'.
 *
 * @param authority a short hash of the key of the authority that vouches for it
 * @param trusted the same for each authority that it lets vouch for nodes
 * @param ofUsers the same for each that it lets vouch for users. It is empty if an earlier release has passed this on.
 */
public record Certified(
        long from,
        long until,
        int authority,
        List<Integer> trusted,
        @Since(2) List<Integer> ofUsers) {
    /** For a node that has not said, or has no credentials, as in the simulator. */
    public static final Certified UNKNOWN = new Certified(0, 0, 0, List.of(), List.of());

    public static final int MOST_TRUSTED = 64;

    public Certified {
        ofUsers = Objects.requireNonNullElse(ofUsers, List.of());
    }

    public boolean known() {
        return !trusted.isEmpty();
    }
}
