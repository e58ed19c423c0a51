/** Runs calls. */
@NullMarked
package dev.knotwork.worker;

import org.jspecify.annotations.NullMarked;
