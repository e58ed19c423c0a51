/**
 * Finds class initializers that wait for each other, and keeps that from happening twice.
 *
 * <p>The JVM gives a class to the first thread that uses it, and makes others wait until its initializer ends. So if two
 * initializers use each other's classes, one thread can run them, but two that start at opposite ends wait for ever. An
 * initializer that needs a lock does the same with a thread that uses its class while holding that lock. Plain Java runs
 * such a program, and only our threads make it hang.
 *
 * <p>No code of ours runs before the JVM gives a class away, and nothing can interrupt the wait. So {@link
 * dev.knotwork.code.deadlock.InitializerWatch} notices it afterwards, {@link dev.knotwork.code.deadlock.Suspects} keeps
 * the classes' names on disk, and the next JVM initializes them on one thread. See journal/initializer-deadlocks.md.
 */
@NullMarked
package dev.knotwork.code.deadlock;

import org.jspecify.annotations.NullMarked;
