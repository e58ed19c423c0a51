/**
 * A {@code Program} is a bundle, loaded and woven so that its calls go to a dispatcher. {@code CodeCheck} refuses a
 * call that runs code which its identity does not cover.
 */
@NullMarked
package dev.knotwork.code.load;

import org.jspecify.annotations.NullMarked;
