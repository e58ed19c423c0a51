/** Many workers in one process. */
@NullMarked
package dev.knotwork.crowd;

import org.jspecify.annotations.NullMarked;
