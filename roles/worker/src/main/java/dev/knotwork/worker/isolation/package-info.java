/** Runs calls that may crash their JVM in child processes, so that one such call cannot end every worker. */
@NullMarked
package dev.knotwork.worker.isolation;

import org.jspecify.annotations.NullMarked;
