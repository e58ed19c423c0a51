package dev.knotwork.protocol;

import java.util.List;

/**
 * What an operator needs to know of the credentials that a node uses now. The dates are in seconds since 1970, and are those of
 * the certificate that ends first, of its own and its authorities'.
 *
 * @param authority a short hash of the key of the authority that vouches for it
 * @param trusted the same for each authority that it lets vouch for nodes
 */
public record Certified(long from, long until, int authority, List<Integer> trusted) {
    /** For a node that has not said, or has no credentials, as in the simulator. */
    public static final Certified UNKNOWN = new Certified(0, 0, 0, List.of());

    public static final int MOST_TRUSTED = 64;

    public boolean known() {
        return !trusted.isEmpty();
    }
}
