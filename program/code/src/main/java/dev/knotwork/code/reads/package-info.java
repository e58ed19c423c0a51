/**
 * Proves from the bytecode that a method only reads a large value, so that calls can share one copy of it.
 *
 * <p>A copy of its own is what plain Java gives a caller. Code can tell a shared one from that only by writing to it, by
 * comparing or locking it, or by leaving it where other code can. So the proof follows each part that can change, and fails
 * at any use that it does not know to be a read. The shared copy is also under the write barrier.
 */
@NullMarked
package dev.knotwork.code.reads;

import org.jspecify.annotations.NullMarked;
