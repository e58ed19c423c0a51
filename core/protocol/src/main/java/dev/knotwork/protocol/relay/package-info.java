/**
 * What a hub and a coordinator both do for the nodes below them: merge claims, pass work around and poll.
 *
 * <p>Each run has a market in every hub, and one among the hubs at the control leader. Workers say how many calls they
 * want and how many they could spare, and a market takes the shallowest unstarted calls from those with most to spare.
 * Lost calls go before new ones in every queue, and are dealt without waiting to be asked for.
 */
@NullMarked
package dev.knotwork.protocol.relay;

import org.jspecify.annotations.NullMarked;
