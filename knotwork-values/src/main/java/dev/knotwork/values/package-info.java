/** Keys, and the encoding of arguments, results and exceptions. */
@NullMarked
package dev.knotwork.values;

import org.jspecify.annotations.NullMarked;
