/** The knotwork command. */
@NullMarked
package dev.knotwork.cli;

import org.jspecify.annotations.NullMarked;
