/** The commands that load a user's program. */
@NullMarked
package dev.knotwork.cli.program;

import org.jspecify.annotations.NullMarked;
