/** The commands that hand a whole run to the cluster, bring back what it left, and delete that. */
@NullMarked
package dev.knotwork.cli.submit;

import org.jspecify.annotations.NullMarked;
