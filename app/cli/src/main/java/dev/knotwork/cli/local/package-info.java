/** A cluster of processes on this machine: {@code up}, {@code down}, and the temporary one of other commands. */
@NullMarked
package dev.knotwork.cli.local;

import org.jspecify.annotations.NullMarked;
