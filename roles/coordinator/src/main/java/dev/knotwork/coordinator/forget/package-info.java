/** Runs a forgetting across the cluster, for the {@code forget} command or for the standing rule. */
@NullMarked
package dev.knotwork.coordinator.forget;

import org.jspecify.annotations.NullMarked;
