/** The platform threads that carry virtual threads, and how they share their time between runs. */
@NullMarked
package dev.knotwork.worker.slot;

import org.jspecify.annotations.NullMarked;
