/** Shards and the control group. */
@NullMarked
package dev.knotwork.coordinator;

import org.jspecify.annotations.NullMarked;
