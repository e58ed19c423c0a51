/** What every part of a store stands on: its files, checksums, hashes, sizes and lock. */
@NullMarked
package dev.knotwork.store.base;

import org.jspecify.annotations.NullMarked;
