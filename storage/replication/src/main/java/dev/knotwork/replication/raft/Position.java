package dev.knotwork.replication.raft;

/** A place in the log. Of two logs, the one that ends at the greater position is the more up to date. */
public record Position(long term, long index) implements Comparable<Position> {
    /** The checkpoint that every group starts from. It holds nothing. */
    public static final Position FOUNDING = new Position(1, 0);

    /**
     * The high half of a term counts the times that the group has gone on after a majority lost data. So the news reaches
     * every member and every log, as any term does.
     */
    public long era() {
        return term >>> Integer.SIZE;
    }

    static long firstOfNextEra(long term) {
        return ((term >>> Integer.SIZE) + 1) << Integer.SIZE;
    }

    @Override
    public int compareTo(Position other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }

    public boolean reaches(Position other) {
        return compareTo(other) >= 0;
    }

    Position max(Position other) {
        return reaches(other) ? this : other;
    }

    @Override
    public String toString() {
        return "entry " + index + " of term " + term;
    }
}
