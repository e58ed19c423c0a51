/** Simulated time, machines, processes and links. It knows nothing of the roles that run on them. */
@NullMarked
package dev.knotwork.sim.net;

import org.jspecify.annotations.NullMarked;
