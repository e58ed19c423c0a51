/**
 * Runs the lambdas of {@code map} and {@code fork} side by side, and still gives the answer of one thread.
 *
 * <p>Nothing here looks at what a lambda's code might do. A lambda runs in one of two ways:
 *
 * <ul>
 *   <li><b>In order</b>, on its parent's thread, where it may change anything. Looking ahead then starts the calls that
 *       it can foresee. See {@link dev.knotwork.code.branch.InOrder}.
 *   <li><b>On trial</b>, on another thread, while the write barrier has all that it can reach marked. It is stopped just
 *       before its first write to a marked object or its first effect, so up to there it has changed nothing, and can be
 *       run again in order. By then its calls are cached. See {@link dev.knotwork.code.branch.Trial}.
 * </ul>
 *
 * <p>If no earlier item was stopped, a tried item saw exactly what it would have seen in a loop, and its result stands.
 *
 * <p>A function's body can start over, so it takes two more risks. It tries forks, and it runs lambdas that end in a call
 * unmarked, without waiting for the earlier calls ({@link dev.knotwork.code.branch.OrderedRun}). A fork that is stopped,
 * or a call that throws after later items have run, is then a <em>conflict</em>: the body starts over, and runs that
 * lambda with more care. {@code main} takes neither risk.
 */
@NullMarked
package dev.knotwork.code.branch;

import org.jspecify.annotations.NullMarked;
