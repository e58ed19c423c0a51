/** A shard: claims in its leader's memory, and results on every member's disk. */
@NullMarked
package dev.knotwork.coordinator.shard;

import org.jspecify.annotations.NullMarked;
