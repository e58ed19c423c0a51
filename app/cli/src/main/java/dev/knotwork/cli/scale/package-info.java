/** Sizing a pool of workers by the cluster's demand. */
@NullMarked
package dev.knotwork.cli.scale;

import org.jspecify.annotations.NullMarked;
