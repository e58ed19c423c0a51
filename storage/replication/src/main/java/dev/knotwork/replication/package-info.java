/**
 * Raft groups on the coordinators. Others see only {@code member.Replication}, {@code Group} and {@code Replica}.
 *
 * <ul>
 *   <li>{@code raft} makes every decision on elections, commits and admission, and does no I/O.
 *   <li>Life cycle: a {@code Member} runs one {@code RaftNode} after another on its {@code MemberFolder}.
 *   <li>An entry: a {@code Writer} syncs it while a {@code Sender} takes it to each follower, whose own {@code Writer}
 *       syncs it before it is acknowledged. Then {@code ReplicaDriver} applies it.
 *   <li>Falling behind: a {@code Fetcher} brings a peer's state by a {@code CheckpointCopy}.
 * </ul>
 *
 * <p>Dependencies run from {@code member} through {@code driver} to {@code folder} and {@code link}, and to {@code raft}.
 */
@NullMarked
package dev.knotwork.replication;

import org.jspecify.annotations.NullMarked;
