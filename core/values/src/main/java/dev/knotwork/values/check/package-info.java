/** Refuses what a copy of a value could not answer as its original does, and types that cannot be copied. */
@NullMarked
package dev.knotwork.values.check;

import org.jspecify.annotations.NullMarked;
