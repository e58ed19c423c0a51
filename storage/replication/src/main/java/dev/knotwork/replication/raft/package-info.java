/** One running Ratis server: sending, answering and applying its entries, and copying its checkpoints. */
@NullMarked
package dev.knotwork.replication.raft;

import org.jspecify.annotations.NullMarked;
