/**
 * Builds and caches the patched JDK.
 */
@NullMarked
package dev.knotwork.guard.jdk;

import org.jspecify.annotations.NullMarked;
