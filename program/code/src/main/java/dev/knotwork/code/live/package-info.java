/** Looks at a running program's objects, for the changes and the sharing that its bytecode does not show. */
@NullMarked
package dev.knotwork.code.live;

import org.jspecify.annotations.NullMarked;
