/** One Raft group with the product's own elections, admission and catch-up, on simulated disks and links. */
@NullMarked
package dev.knotwork.sim.replication;

import org.jspecify.annotations.NullMarked;
