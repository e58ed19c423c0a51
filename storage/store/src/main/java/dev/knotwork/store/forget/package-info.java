/**
 * Drops old results: the steps across a cluster, at a shard's leader, and on each replica.
 *
 * <p>Each batch has the leader's time, raised if need be to that of the batch before. Forgetting is therefore a cut of
 * the log's start, at the same place on every replica. It travels through Raft as four kinds of entry. Each bears the
 * ticket of one forgetting, and a shard ignores all but the highest.
 *
 * <p><em>Retire</em> makes all from before a time count as absent, though content among it can still be read.
 * <em>Fence</em> shuts out the hubs that missed the census. <em>Keep</em> copies the named keys to the log's end, where
 * they count as newly saved. <em>Cut</em> drops a stretch of what is retired. A checkpoint follows at once and frees
 * the disk, except for up to 128 MiB of the file that the cut falls in.
 *
 * <p>A checkpoint says of each file whether it holds nothing but ordinary results. Such a file is dropped unread.
 */
@NullMarked
package dev.knotwork.store.forget;

import org.jspecify.annotations.NullMarked;
