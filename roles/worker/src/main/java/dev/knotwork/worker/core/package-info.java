/**
 * A worker's decisions, with no threads, sockets or user code: which calls to claim, run, lend and give up. One thread
 * owns all of it. {@link dev.knotwork.worker.core.Scheduler} is the way in, and {@link dev.knotwork.worker.core.Engine}
 * the way out to whatever runs the calls.
 *
 * <p>An {@code Attempt} is a body being run. It makes {@code Request}s, which are <em>opened</em> at once if a thread
 * waits on them directly, or else queued in the {@code MapItems} of their {@code map} until the {@code Window} has
 * room. Open requests for one key share one {@code Call}, which claims the key and, if granted, gets an attempt of its
 * own.
 *
 * <p>A worker claims about 80 ms of work for each slot, or more if that is needed to hide its round trips, and takes
 * the deepest requests first. The window narrows as memory runs out. When it has closed, a parent with no call under
 * way may still start one, so the budget cannot deadlock. The calls of a dear or unknown function are claimed only a
 * few round trips' worth at once, which leaves {@code ParkedParentDetector} time to act.
 *
 * <p>Each message says how long it can wait for company. That is a quarter of the work in hand, so a busy worker sends
 * few frames and one that has run out sends at once. Hubs and shards pass that allowance on.
 *
 * <p>A worker that lends a call watches its key, and claims it itself after a while, so nobody has to track a stolen
 * call. After a cycle or an endless recursion, workers take no stolen calls of that run for a time, since thieves would
 * keep the failed calls going among themselves.
 */
@NullMarked
package dev.knotwork.worker.core;

import org.jspecify.annotations.NullMarked;
