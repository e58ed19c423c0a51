/**
 * Workers that pass large content to each other, so that its sources multiply with its readers.
 *
 * <p>A hundred workers that each need the same gigabytes would wait a minute for the servers' networks. So workers that
 * read much content join a {@link dev.knotwork.protocol.peer.Roster}, which each of them splits into the same groups. In
 * a group, every chunk has one <em>home</em>, chosen by its key. The home reads the chunk from its hub, and the others
 * read it from the home. The servers then send a chunk once for each group, every worker sends about as much as it
 * receives, and nobody has to keep a record of who holds what.
 *
 * <p>No answer depends on a peer. A chunk is checked against its key, and a read that a peer does not answer goes to
 * another home, and in the end to the hub. Workers need not agree on the roster either: a home never passes a peer's
 * read on to another peer, so reads cannot wait for each other in a circle.
 *
 * <p>All this has a loop of its own, so that the scheduler's thread never waits behind the bytes.
 */
@NullMarked
package dev.knotwork.protocol.peer;

import org.jspecify.annotations.NullMarked;
