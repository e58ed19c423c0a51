/** Runs users' code on strands: bodies, the calls that they make, and their maps and forks. */
@NullMarked
package dev.knotwork.worker.call;

import org.jspecify.annotations.NullMarked;
