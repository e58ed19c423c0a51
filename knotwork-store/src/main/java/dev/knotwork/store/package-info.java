/** Write-once results on disk. */
@NullMarked
package dev.knotwork.store;

import org.jspecify.annotations.NullMarked;
