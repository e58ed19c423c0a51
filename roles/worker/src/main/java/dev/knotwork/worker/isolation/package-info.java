/**
 * Runs calls that may crash their JVM in child processes, so that one such call cannot end every worker.
 *
 * <p>A child only executes. Its worker keeps the claim, makes its nested calls, and kills it if it freezes. A worker
 * with an open run keeps two spare children of about 65 MB, so that no call waits for one to start.
 */
@NullMarked
package dev.knotwork.worker.isolation;

import org.jspecify.annotations.NullMarked;
