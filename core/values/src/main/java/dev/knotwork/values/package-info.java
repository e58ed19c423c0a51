/**
 * Keys, and the two collections that are found by one. The subpackages build on this in turn: {@code content}, {@code
 * form} and {@code call}.
 */
@NullMarked
package dev.knotwork.values;

import org.jspecify.annotations.NullMarked;
