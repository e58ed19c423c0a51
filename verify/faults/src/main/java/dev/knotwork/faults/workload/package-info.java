/** The functions that the harness calls. They use the API alone, as a user's would. */
@NullMarked
package dev.knotwork.faults.workload;

import org.jspecify.annotations.NullMarked;
