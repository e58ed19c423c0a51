/**
 * Explains the numbers of past runs. A run's record has only its top-level calls. Those below are found again by running a
 * body on this machine, with the cluster's saved results for the calls that it makes.
 */
@NullMarked
package dev.knotwork.cli.past;

import org.jspecify.annotations.NullMarked;
