/** Drops old results: the steps across a cluster, at a shard's leader, and on each replica. */
@NullMarked
package dev.knotwork.store.forget;

import org.jspecify.annotations.NullMarked;
