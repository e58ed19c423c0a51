/**
 * A whole cluster on one thread, as a function of a seed.
 *
 * <p>The logic of workers, hubs, shards, control and clients is the product's own. What stands behind it is modelled:
 * time by {@code Clock}, sockets by {@code SimLoop} and {@code SimLink}, Raft by {@code Raft}, and threads and user code
 * by {@code ScriptedWorker}. {@code Faults} breaks things, {@code Oracle} watches the promises, and a {@code Scenario}
 * puts them together.
 */
@NullMarked
package dev.knotwork.sim;

import org.jspecify.annotations.NullMarked;
