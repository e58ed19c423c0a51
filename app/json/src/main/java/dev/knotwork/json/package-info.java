/**
 * A program's values as JSON, by their declared types. {@code ValueJson} reads and writes one value, and an {@code
 * Invocation} is a function with its arguments as they were typed.
 */
@NullMarked
package dev.knotwork.json;

import org.jspecify.annotations.NullMarked;
