/** The results themselves, in the order they were applied, and the entries that bring them. */
@NullMarked
package dev.knotwork.store.log;

import org.jspecify.annotations.NullMarked;
