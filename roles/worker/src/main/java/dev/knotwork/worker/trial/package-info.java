/** Runs suspect calls in child processes, so that one which kills its JVM cannot kill every worker. */
@NullMarked
package dev.knotwork.worker.trial;

import org.jspecify.annotations.NullMarked;
