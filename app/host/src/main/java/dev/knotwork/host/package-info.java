/** A worker's part in a submitted run: it runs {@code main} in a process of its own, and stores what that leaves. */
@NullMarked
package dev.knotwork.host;

import org.jspecify.annotations.NullMarked;
