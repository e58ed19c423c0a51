/** The messages between roles, and the seam that keeps their logic free of I/O. */
@NullMarked
package dev.knotwork.protocol;

import org.jspecify.annotations.NullMarked;
