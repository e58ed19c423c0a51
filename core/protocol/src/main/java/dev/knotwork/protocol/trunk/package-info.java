/**
 * One link for each pair of a hub and a coordinator's machine, however many shards that has.
 *
 * <p>A packet costs far more than what it holds, and a hub speaks to every member of every shard. So its links to the
 * shards of one machine are lanes of one trunk, and share its packets, heartbeats and handshake. The roles cannot tell a
 * lane from any other {@link dev.knotwork.protocol.Link}.
 *
 * <p>{@code Trunks} stands around a hub. On the other machine, a {@code Switchboard} has a thread of its own for the
 * trunks, and passes each lane to the {@code LaneService} that stands around a shard. Lanes have no heartbeats. One is as
 * silent as its trunk, or as the thread at its other end, whose stalls the switchboard reports.
 */
@NullMarked
package dev.knotwork.protocol.trunk;

import org.jspecify.annotations.NullMarked;
