/**
 * Raft groups on the coordinators. Others see only {@code member.Replication}, {@code Group} and {@code Replica}.
 *
 * <ul>
 *   <li>Life cycle: a {@code Member} runs one {@code RaftNode} after another on its {@code MemberFolder}.
 *       {@code RejoinGate} keeps it out of Raft until a {@code PeerStates} of its peers vouches for it.
 *   <li>An entry: Ratis writes it, an {@code Appender} sends it over the {@code Transport}, the follower's
 *       {@code Responder} answers once it is synced, and {@code ReplicaDriver} applies it.
 *   <li>Falling behind: a {@code Fetcher} brings a peer's state by a {@code CheckpointCopy}.
 * </ul>
 *
 * <p>Dependencies run from {@code member} through {@code raft} and {@code admission} to {@code folder} and {@code link}.
 */
@NullMarked
package dev.knotwork.replication;

import org.jspecify.annotations.NullMarked;
