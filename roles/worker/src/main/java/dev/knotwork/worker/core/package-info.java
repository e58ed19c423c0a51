/**
 * A worker's decisions, with no threads, sockets or user code: which calls to claim, run, lend and give up. One thread
 * owns all of it. {@link dev.knotwork.worker.core.Scheduler} is the way in, and {@link dev.knotwork.worker.core.Engine}
 * the way out to whatever runs the calls.
 *
 * <p>A {@code Attempt} is a body being run. It makes {@code Request}s, which are <em>opened</em> at once if a thread
 * waits on them directly, or else queued in the {@code MapItems} of their {@code map} until the {@code Window} has room.
 * Open requests for one key share one {@code Call}, which claims the key and, if granted, gets a frame of its own.
 */
@NullMarked
package dev.knotwork.worker.core;

import org.jspecify.annotations.NullMarked;
