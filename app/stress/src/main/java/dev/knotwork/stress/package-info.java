/** The nightly stress model, written against the API alone. */
@NullMarked
package dev.knotwork.stress;

import org.jspecify.annotations.NullMarked;
