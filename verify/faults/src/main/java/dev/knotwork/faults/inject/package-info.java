/** Breaks the processes and files of a cluster on this machine. */
@NullMarked
package dev.knotwork.faults.inject;

import org.jspecify.annotations.NullMarked;
