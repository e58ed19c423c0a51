/** What a shard and the control group have in common as members of a Raft group. */
@NullMarked
package dev.knotwork.coordinator.member;

import org.jspecify.annotations.NullMarked;
