/**
 * Finds the refusals that a program's own code shows before it runs, for {@code knotwork explain}. It decides nothing:
 * the checks at run time do, and they also see what libraries and reflection do.
 */
@NullMarked
package dev.knotwork.code.explain;

import org.jspecify.annotations.NullMarked;
