/** Values and their encodings as text, for errors and tools. */
@NullMarked
package dev.knotwork.values.show;

import org.jspecify.annotations.NullMarked;
