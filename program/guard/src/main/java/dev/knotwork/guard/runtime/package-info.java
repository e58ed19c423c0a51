/**
 * The checks themselves. In a patched JDK this package is part of {@code java.base}, so it may
 * use nothing else. On a plain JDK it loads from the class path, where scopes work but nothing is ever marked.
 */
@NullMarked
package dev.knotwork.guard.runtime;

import org.jspecify.annotations.NullMarked;
