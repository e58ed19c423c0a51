/**
 * Follows objects through the authors' code, to find what bodies change among all that static fields and captured variables lead to. {@link
 * dev.knotwork.code.heap.Hazards} and {@link dev.knotwork.code.heap.Footprints} are the ways in.
 */
@NullMarked
package dev.knotwork.code.heap;

import org.jspecify.annotations.NullMarked;
