/**
 * What a method reads and changes. {@code Flow} follows the {@code Origin} of each value to find its {@code Effects},
 * which {@code Summaries} keeps.
 */
@NullMarked
package dev.knotwork.code.flow;

import org.jspecify.annotations.NullMarked;
