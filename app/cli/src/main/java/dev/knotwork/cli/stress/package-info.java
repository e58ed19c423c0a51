/** The {@code stress} command: runs the model, checks it and reports on it. */
@NullMarked
package dev.knotwork.cli.stress;

import org.jspecify.annotations.NullMarked;
