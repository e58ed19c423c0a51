/**
 * Refuses a call whose caller has changed static state that it reads. Workers never run {@code main}, so they see each
 * static field as its initializer left it, and would give another answer than plain Java.
 *
 * <p>The check belongs to the caller, because a saved result is served without running any code. Under {@code run}, the
 * write barrier knows which fields have changed. A client's JVM has no barrier, so it sends a fingerprint of each field
 * with the call, and the worker compares that with its own.
 */
@NullMarked
package dev.knotwork.code.statics;

import org.jspecify.annotations.NullMarked;
