package dev.knotwork.store.log;

import java.nio.file.Path;

/**
 * Where an entry already lies synced, in a file of the replicated log on the store's file system. The file's bytes up
 * to the entry's end never change. Each entry there follows {@link Frame#PADDING_BYTES} of that log's own.
 */
public record SyncedEntry(Path file, long offset) {}
