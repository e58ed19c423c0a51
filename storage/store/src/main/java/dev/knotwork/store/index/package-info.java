/** Finds a key in the log: in a table for the newest keys, and in sorted runs behind filters for the rest. */
@NullMarked
package dev.knotwork.store.index;

import org.jspecify.annotations.NullMarked;
