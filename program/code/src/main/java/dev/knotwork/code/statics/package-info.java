/**
 * Refuses a call that would find other static state on a worker than its caller has. Workers never run {@code main}, so
 * they see each static field as its initializer left it there.
 *
 * <p>A saved result is served without running any code, so the check comes before the call is looked up. The caller,
 * be it {@code main} under {@code run} or a client, sends a fingerprint of the fields that the function can read, and the
 * worker compares that with its own. A client takes it again for each call. Under {@code run} it is taken once, since
 * the write barrier reports every later change, with its place.
 *
 * <p>That list of fields is wide, since it allows for reflection. A difference in a field that only such code reads
 * is judged after the call, by what has really run.
 */
@NullMarked
package dev.knotwork.code.statics;

import org.jspecify.annotations.NullMarked;
