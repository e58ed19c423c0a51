/**
 * Write-once results on disk. {@link dev.knotwork.store.ResultStore} joins the packages below it, each of which depends
 * only on those after it: {@code forget}, {@code index}, {@code log} and {@code base}.
 *
 * <p>The Raft log is what is synced before anybody gets an answer. A store is durable only as of its last checkpoint,
 * and after a crash the Raft entries since then are applied again.
 *
 * <p>A store's folder has three kinds of file. A {@code log-POSITION} holds batches of results in the order they were
 * applied, without the records that lost to an earlier value. With the suffix {@code .shared} it is a hard link to a
 * file of the Raft log, so that its results are written only once. A {@code run-NUMBER} is a part of the index, and
 * never changes. A {@code manifest-NUMBER} is a checkpoint: the Raft index, and each file with its length.
 *
 * <p>Only what the newest manifest names counts. Opening deletes the other files and ignores the log beyond the named
 * length, so nothing half-written is ever read. A checkpoint syncs the data and the folder, renames the new manifest
 * into place, and syncs the folder again. The same list of files and lengths is what a coordinator copies to catch up.
 *
 * <p>Every batch, record, index block, filter line and manifest has a checksum, so damage is never served and never
 * taken for an absent key. One value may be 1 MiB, and a shard may save 256 TiB in its life.
 */
@NullMarked
package dev.knotwork.store;

import org.jspecify.annotations.NullMarked;
