/** Makes calls on any running cluster, and records them. */
@NullMarked
package dev.knotwork.faults.load;

import org.jspecify.annotations.NullMarked;
