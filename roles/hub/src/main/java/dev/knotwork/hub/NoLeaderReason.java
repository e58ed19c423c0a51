package dev.knotwork.hub;

/** What to tell clients while the control group has no leader: a coordinator's own account, or else the usual cause. */
final class NoLeaderReason {
    private static final String USUAL = "Check that a majority of its coordinators are up and can reach each other.";

    /** A coordinator repeats its account each second for as long as it holds. */
    private static final long VALID_NANOS = 2_500_000_000L;

    private String account = USUAL;
    private long validUntil;

    /** Several coordinators may have one. The first is kept while it holds, so that the message stays the same. */
    void heard(String why, long now) {
        if (now >= validUntil || why.equals(account)) {
            account = why;
            validUntil = now + VALID_NANOS;
        }
    }

    String text(long now) {
        return "The cluster has no leader. " + (now < validUntil ? account : USUAL);
    }
}
