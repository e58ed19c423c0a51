/** Raft groups on the coordinators. */
@NullMarked
package dev.knotwork.replication;

import org.jspecify.annotations.NullMarked;
