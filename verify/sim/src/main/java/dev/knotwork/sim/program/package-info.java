/** Stand-ins for user code: graphs of calls, and the value that each call should have. */
@NullMarked
package dev.knotwork.sim.program;

import org.jspecify.annotations.NullMarked;
