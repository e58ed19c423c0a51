/**
 * Runs the lambdas of {@code map} and {@code fork} side by side, and still gives the answer of one thread.
 *
 * <p>Nothing here looks at what a lambda's code might do. A lambda runs in one of two ways:
 *
 * <ul>
 *   <li><b>In order</b>, on its parent's thread, where it may change anything. If it ends in a call, the call is sent
 *       and the next item starts at once, so such calls are parallel. See {@link dev.knotwork.code.branch.OrderedRun}.
 *   <li><b>On trial</b>, on another thread, while the write barrier has all that it can reach marked. It is stopped just
 *       before its first write to a marked object, so up to there it has changed nothing, and can be run again in order.
 *       By then its calls are cached. See {@link dev.knotwork.code.branch.Trial}.
 * </ul>
 *
 * <p>If no earlier item was stopped, a tried item saw exactly what it would have seen in a loop, and its result stands.
 *
 * <p>Two things cannot be put right on the spot, because the parent has already moved on: a fork that is stopped, and a
 * call that throws after later items have made changes. Each is a <em>conflict</em>. A function's body then starts over,
 * and that lambda is never run ahead again. {@code main} cannot start over, so there a conflict is an error.
 */
@NullMarked
package dev.knotwork.code.branch;

import org.jspecify.annotations.NullMarked;
