package dev.knotwork.protocol;

import dev.knotwork.values.Key;

/** Names a top-level call within its run: the job that it came in, and its place there. */
public record Ticket(long job, int index) {
    @Override
    public boolean equals(Object other) {
        return other instanceof Ticket ticket && ticket.job == job && ticket.index == index;
    }

    /** A record's own hash would make the tickets of neighbouring jobs collide. */
    @Override
    public int hashCode() {
        return Long.hashCode(job) * 0x9E3779B9 + index;
    }

    /** Stands for its call, which may have no key of its own. */
    public Key key(long run) {
        return new Key(run * 0x9E3779B97F4A7C15L + job, index);
    }
}
