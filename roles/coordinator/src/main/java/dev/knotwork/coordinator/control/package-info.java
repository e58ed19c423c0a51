/** The control group: accepted calls, the market between hubs, and the view of the whole cluster. */
@NullMarked
package dev.knotwork.coordinator.control;

import org.jspecify.annotations.NullMarked;
