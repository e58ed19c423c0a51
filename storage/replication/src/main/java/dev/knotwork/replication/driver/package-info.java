/** Gives one {@code Raft} its threads, links and files: writing, sending and applying entries, and copying checkpoints. */
@NullMarked
package dev.knotwork.replication.driver;

import org.jspecify.annotations.NullMarked;
