package dev.knotwork.protocol;

/**
 * The reply, as JSON, to the query {@code forget SHARD AGE BEFORE} at the {@link Hello#OPERATOR} service of the shard's
 * leader. It takes one step, over results that are both AGE milliseconds old and saved before the time BEFORE.
 *
 * @param beforeMillis the earlier of those two times, by the leader's clock, for the next step to name
 * @param last the shard has no older result left
 */
public record Forgotten(long beforeMillis, long results, long resultBytes, long keptContentBytes, boolean last) {}
