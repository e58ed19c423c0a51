package dev.knotwork.replication.link;

import dev.knotwork.replication.raft.Entry;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;

/**
 * Says that a replica has applied these entries of one term, and took each whole. A term and an index name an entry and
 * all before it, so that is true of every replica, whoever leads by then. It follows each of Raft's messages on a link.
 */
public record Verdict(long term, long first, long last) {
    public static final Verdict NONE = new Verdict(-1, 0, -1);

    public boolean covers(Entry entry) {
        return entry.term == term && entry.index >= first && entry.index <= last;
    }

    public boolean endsJustBefore(Entry entry) {
        return entry.term == term && entry.index == last + 1;
    }

    /** The verdict once this entry too has been taken whole. */
    public Verdict plus(Entry entry) {
        return new Verdict(entry.term, endsJustBefore(entry) ? first : entry.index, entry.index);
    }

    public void write(DataOutput out) throws IOException {
        out.writeLong(term);
        out.writeLong(first);
        out.writeLong(last);
    }

    public static Verdict read(DataInput in) throws IOException {
        return new Verdict(in.readLong(), in.readLong(), in.readLong());
    }
}
