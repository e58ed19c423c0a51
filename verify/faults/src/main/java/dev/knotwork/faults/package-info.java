/** The commands of the fault harness. */
@NullMarked
package dev.knotwork.faults;

import org.jspecify.annotations.NullMarked;
