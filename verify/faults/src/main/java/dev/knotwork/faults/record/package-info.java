/** What callers sent and received, and what was done to the cluster meanwhile. */
@NullMarked
package dev.knotwork.faults.record;

import org.jspecify.annotations.NullMarked;
