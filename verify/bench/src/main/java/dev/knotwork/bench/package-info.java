/** Benchmark programs of other shapes than the stress model. They are written as a user would write them. */
@NullMarked
package dev.knotwork.bench;

import org.jspecify.annotations.NullMarked;
