/**
 * A whole cluster on one thread, as a function of a seed. This package has the command and its scenarios. Each runs a
 * {@code program} on a {@code cluster} of the product's own logic, over a simulated {@code net}.
 */
@NullMarked
package dev.knotwork.sim;

import org.jspecify.annotations.NullMarked;
