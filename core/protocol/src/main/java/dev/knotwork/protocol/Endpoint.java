package dev.knotwork.protocol;

/** A role's logic: messages and ticks in, messages out. One thread makes every call, so it needs no locks. */
public interface Endpoint {
    /** A link is ready, whichever end opened it. */
    void opened(Link link);

    void received(Link link, Message message);

    /** Links deliver through this. A role that can work on the arrays overrides it, and takes the rest one at a time. */
    default void received(Link link, MessageBatch batch) {
        for (int i = 0; i < batch.size(); i++) {
            received(link, batch.message(i));
        }
    }

    /** Called once for each link, also for one that never opened. */
    void closed(Link link, String reason);

    /**
     * Ends every turn of the loop: called at the start, after each batch of events or tasks, and when the time that it
     * last returned has come.
     *
     * @return the latest time at which to call it again, on the scale of {@link Loop#now}
     */
    long tick(long now);
}
