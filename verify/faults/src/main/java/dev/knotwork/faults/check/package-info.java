/** Judges a record against each promise. It needs no cluster. */
@NullMarked
package dev.knotwork.faults.check;

import org.jspecify.annotations.NullMarked;
