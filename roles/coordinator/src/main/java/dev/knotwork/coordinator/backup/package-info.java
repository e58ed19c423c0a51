/** A coordinator's side of a backup, whose reader has no vote and stops no member. */
@NullMarked
package dev.knotwork.coordinator.backup;

import org.jspecify.annotations.NullMarked;
