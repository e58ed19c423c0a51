/** Replaces a broken worker with a fresh JVM. */
@NullMarked
package dev.knotwork.worker.restart;

import org.jspecify.annotations.NullMarked;
