/**
 * The platform threads that carry virtual threads, and how they share their time between runs.
 *
 * <p>Any wait gives its slot back, except a sleep. Slots share their time equally between runs,
 * and take short steps a handful at a time. A thread whose body has ended goes on with the next of its run, unless it
 * has been given a thread-local, an interrupt, a name or a handler. While every slot is in a long call, reserve slots
 * keep parents and small runs moving.
 */
@NullMarked
package dev.knotwork.worker.slot;

import org.jspecify.annotations.NullMarked;
