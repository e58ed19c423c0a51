package dev.knotwork.protocol;

import java.util.List;

/**
 * The reply, as JSON, to the query {@code epoch NUMBER} at the {@link Hello#OPERATOR} service of the control leader.
 * That query begins the epoch if no run is open, which takes a moment, so it is repeated until the reply shows it.
 *
 * @param epoch the cluster's present one
 * @param runs those that stand in the way. For a few seconds after the last one, or an election, there may be none.
 */
public record EpochReply(long epoch, List<Status.Run> runs) {}
