/**
 * A worker's decisions, with no threads, sockets or user code: which calls to claim, run, lend and give up. One thread
 * owns all of it. {@link dev.knotwork.worker.core.Scheduler} is the way in, and {@link dev.knotwork.worker.core.Engine}
 * the way out to whatever runs the calls.
 *
 * <p>An {@code Attempt} is a body being run. It makes {@code Request}s, which are <em>opened</em> at once if a thread
 * waits on them directly, and otherwise wait in their run's {@code Agenda}. Open requests for one key share one
 * {@code Call}, which claims the key and, if granted, gets an attempt of its own.
 *
 * <p>A short call that takes the usual way has none of those objects on the scheduler's side. It is one of some
 * {@code Rows}, and its slot makes its attempt. {@code RowCalls} <em>expands</em> a row into a request and a call when
 * anything else happens to it, when any other part asks for it, or after a second.
 *
 * <p>The {@code Starter} opens requests in the agenda's order, which is lost work and then the deepest, until one of two
 * limits is reached. The {@code Window} is about 80 ms of work for each slot, or more if that is needed to hide the round
 * trips. The {@code WorkerBudget} shares that window, the shards' pace and memory among the runs.
 * A grant that finds no memory is given back, and its requests return to the agenda.
 * {@code DueWork} is the reserve, which starts what is waited for beyond both limits, so that neither can deadlock.
 * Thieves take from the other end of the agenda, whose last few requests stay on offer while the slots have other work.
 * Threads that have waited long look ahead to keep that stock up.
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
