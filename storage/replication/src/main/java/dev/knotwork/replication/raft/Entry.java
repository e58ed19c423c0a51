package dev.knotwork.replication.raft;

import org.jspecify.annotations.Nullable;

/**
 * An entry of the log. Raft reads only its header, so a host may drop the data from memory once it is on the disk. An
 * entry with no bytes is a new leader's first, and is not applied.
 */
public final class Entry {
    public final long term;
    public final long index;
    public final int size;

    /** Whether this stands for a settled entry whose data was left out. Only a witness takes such. */
    public final boolean headerOnly;

    /** Null once only the disk has it. */
    public volatile byte @Nullable [] data;

    /** Where the host has put it in its file. */
    public volatile long offset;

    public Entry(long term, long index, byte[] data) {
        this(term, index, data.length);
        this.data = data;
    }

    public Entry(long term, long index, int size) {
        this(term, index, size, false);
    }

    public static Entry headerOnly(long term, long index) {
        Entry entry = new Entry(term, index, 0, true);
        entry.data = new byte[0];
        return entry;
    }

    private Entry(long term, long index, int size, boolean headerOnly) {
        this.headerOnly = headerOnly;
        this.term = term;
        this.index = index;
        this.size = size;
    }

    public Position position() {
        return new Position(term, index);
    }
}
