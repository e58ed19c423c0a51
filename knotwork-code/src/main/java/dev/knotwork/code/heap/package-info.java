/**
 * Follows objects through the authors' code, to find what bodies change among all that static fields lead to. {@link
 * dev.knotwork.code.heap.Hazards} is the way in.
 */
@NullMarked
package dev.knotwork.code.heap;

import org.jspecify.annotations.NullMarked;
