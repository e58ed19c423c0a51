/**
 * Finds a key in the log: in a table for the newest keys, and in sorted runs behind filters for the rest.
 *
 * <p>When the table holds a third of its budget, or spans 512 MiB of log, a second table takes over and the first
 * spills to runs. A restart reads again only the log that these two span.
 *
 * <p>A run has 4 KiB blocks of 48-bit hashes with their log positions, and then a Bloom filter in lines of 64 bytes.
 * One line says whether the run may have a key, and in which block. It lets about 1 absent key in 400 through. Runs are
 * split into 16 partitions by hash, and merged in the background so that a search meets about four. The smallest
 * filters are in memory, and runs whose filters are not are merged more eagerly. If the disk cannot keep up with
 * merging, applying waits. A run is also rewritten once a quarter of it is forgotten.
 *
 * <p>The index gives only a position, and the record there has the whole key. The newest log is kept in memory, so a
 * recent result needs no system call. An old one needs two reads.
 */
@NullMarked
package dev.knotwork.store.index;

import org.jspecify.annotations.NullMarked;
