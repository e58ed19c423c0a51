/** Merges requests, caches values and passes work between workers. */
@NullMarked
package dev.knotwork.hub;

import org.jspecify.annotations.NullMarked;
