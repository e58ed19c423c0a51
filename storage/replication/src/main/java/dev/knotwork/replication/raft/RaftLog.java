package dev.knotwork.replication.raft;

import java.util.ArrayList;
import java.util.List;

/** The entries that a member has in its log, which follow a base that its checkpoint covers. */
public final class RaftLog {
    private final List<Entry> entries;
    private Position base;
    private long lastHeaderOnly;

    private RaftLog(Position base, List<Entry> entries) {
        this.base = base;
        this.entries = new ArrayList<>();
        add(entries);
    }

    /**
     * The log of a member that starts.
     *
     * @param stored consecutive entries, which begin no later than just after the checkpoint and end no earlier
     */
    static RaftLog of(Position checkpoint, List<Entry> stored) {
        // The term before the first entry is known only if that is the checkpoint's.
        return stored.isEmpty() || stored.getFirst().index == checkpoint.index() + 1
                ? new RaftLog(checkpoint, stored)
                : new RaftLog(stored.getFirst().position(), stored.subList(1, stored.size()));
    }

    public Position base() {
        return base;
    }

    public long lastIndex() {
        return base.index() + entries.size();
    }

    public Position last() {
        return position(lastIndex());
    }

    public Position position(long index) {
        return index == base.index() ? base : get(index).position();
    }

    public boolean contains(Entry entry) {
        return entry.index > base.index() && entry.index <= lastIndex() && get(entry.index) == entry;
    }

    Entry get(long index) {
        return entries.get(slot(index));
    }

    /** The entries from one index to another, both included, or as many as first reach this size. */
    List<Entry> slice(long first, long last, long bytes) {
        List<Entry> slice = new ArrayList<>();
        for (long index = first, total = 0; index <= last && total < bytes; index++) {
            slice.add(get(index));
            total += get(index).size;
        }
        return slice;
    }

    void compact(long index) {
        if (index > base.index()) {
            Position next = position(index);
            entries.subList(0, slot(index) + 1).clear();
            base = next;
        }
    }

    void replaceFrom(List<Entry> more) {
        entries.subList(slot(more.getFirst().index), entries.size()).clear();
        add(more);
    }

    private void add(List<Entry> more) {
        for (Entry entry : more) {
            entries.add(entry);
            lastHeaderOnly = entry.headerOnly ? entry.index : lastHeaderOnly;
        }
    }

    /** The index after which every entry has its data. */
    long wholeAfter() {
        return Math.max(base.index(), lastHeaderOnly);
    }

    boolean contains(Position position) {
        long index = position.index();
        return index >= base.index() && index <= lastIndex() && position(index).equals(position);
    }

    /** The size of the entries after an index, with so much added for each. */
    long weightAfter(long index, int eachBytes) {
        return entries.subList(slot(index + 1), entries.size()).stream()
                .mapToLong(entry -> entry.size + eachBytes)
                .sum();
    }

    private int slot(long index) {
        return Math.toIntExact(index - base.index() - 1);
    }
}
