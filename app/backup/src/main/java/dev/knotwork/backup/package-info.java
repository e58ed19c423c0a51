/**
 * Backups of a running cluster. A backup is one checkpoint of each shard, and a later one of the control group. They need
 * not be from one moment, since a restored cluster is {@linkplain dev.knotwork.store.forget.Mending mended} before it serves.
 *
 * <p>The control group's copy may be any amount later, and holds every order. So orders are kept up to date by replacing
 * that copy alone, and a restore replays nothing.
 */
@NullMarked
package dev.knotwork.backup;

import org.jspecify.annotations.NullMarked;
