/** The commands that list, follow and cancel runs. */
@NullMarked
package dev.knotwork.cli.runs;

import org.jspecify.annotations.NullMarked;
