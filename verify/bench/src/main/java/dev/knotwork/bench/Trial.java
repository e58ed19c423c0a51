package dev.knotwork.bench;

import java.util.function.LongSupplier;

/**
 * One run of a benchmark, ready to be timed.
 *
 * @param expected the answer, worked out without the cluster
 * @param workMicros the work of all distinct calls
 * @param chainMicros the work on the longest chain of calls that need each other
 */
record Trial(LongSupplier program, long expected, long calls, long workMicros, long chainMicros) {}
