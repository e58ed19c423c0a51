/**
 * Reads from a program's bytecode whether the values in a Guava or Caffeine cache follow from their keys. Only then does
 * it not matter which process has loaded an entry. No comparison at run time can show that, since two calls with one key
 * may never meet on a worker.
 */
@NullMarked
package dev.knotwork.guard.caches;

import org.jspecify.annotations.NullMarked;
