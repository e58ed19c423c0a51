/** The operator's commands: looking at a cluster, and freeing its old results. */
@NullMarked
package dev.knotwork.cli.operate;

import org.jspecify.annotations.NullMarked;
