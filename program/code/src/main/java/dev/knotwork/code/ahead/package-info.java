/**
 * Starts plain calls early. A thread that is about to wait for a call reads its own stack ({@link
 * dev.knotwork.code.ahead.LiveStack}) and interprets the code that follows, with {@link
 * dev.knotwork.code.ahead.Unknown} in place of each result that it lacks. Every call that this reaches for certain, with
 * known arguments, is started. The thread then goes on as if nothing had happened, and finds its calls under way.
 *
 * <p>The interpreter never writes to an object of the program ({@link dev.knotwork.code.ahead.ShadowHeap}), and a call
 * is found again only by its key. So a mistake here can waste work, but cannot change an answer.
 */
@NullMarked
package dev.knotwork.code.ahead;

import org.jspecify.annotations.NullMarked;
