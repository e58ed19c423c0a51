/** Copies a range of keys from one shard's store to another's. */
@NullMarked
package dev.knotwork.store.slice;

import org.jspecify.annotations.NullMarked;
