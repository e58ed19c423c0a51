/**
 * The checks themselves. In a patched JDK this package and those below it are part of {@code java.base}, so they may
 * use nothing else. On a plain JDK they load from the class path, where scopes work but nothing is ever marked.
 */
@NullMarked
package dev.knotwork.guard.runtime;

import org.jspecify.annotations.NullMarked;
