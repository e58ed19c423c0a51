/** Fills the stripes that a cluster gains, and puts them in use. */
@NullMarked
package dev.knotwork.coordinator.growth;

import org.jspecify.annotations.NullMarked;
