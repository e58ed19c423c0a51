/** Runs a user's jar in this process, and sends its {@code @Knot} calls to a cluster. */
@NullMarked
package dev.knotwork.cli.program;

import org.jspecify.annotations.NullMarked;
