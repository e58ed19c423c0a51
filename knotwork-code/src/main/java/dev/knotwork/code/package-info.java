/** Bundles of user code: shipping, weaving and function identity. */
@NullMarked
package dev.knotwork.code;

import org.jspecify.annotations.NullMarked;
