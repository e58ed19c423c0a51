/**
 * The product's own roles on simulated machines, with what they stand on modelled: Raft by {@code Raft}, and threads by
 * {@code ScriptedWorker}. {@code Faults} breaks things, and {@code Oracle} and {@code Orphans} watch the promises.
 */
@NullMarked
package dev.knotwork.sim.cluster;

import org.jspecify.annotations.NullMarked;
