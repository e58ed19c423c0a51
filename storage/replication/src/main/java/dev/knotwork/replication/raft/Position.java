package dev.knotwork.replication.raft;

/** A place in the log. Of two logs, the one that ends at the greater position is the more up to date. */
public record Position(long term, long index) implements Comparable<Position> {
    /** The checkpoint that every group starts from. It holds nothing. */
    public static final Position FOUNDING = new Position(1, 0);

    /** The first second of 2025. */
    private static final long FIRST_ERA_BEGAN = 1_735_689_600;

    /** Leaves room for counting on after a clock that was far ahead. */
    private static final long LAST_DATED_ERA = Integer.MAX_VALUE - (1 << 20);

    /**
     * The high half of a term rises whenever the group goes on after a majority lost data. So the news reaches
     * every member and every log, as any term does.
     */
    public long era() {
        return term >>> Integer.SIZE;
    }

    /** A backup knows nothing of the eras that began after it was taken, so only the calendar can rank a new one above those. */
    static long firstOfNextEra(long term, long epochSecond) {
        long byCalendar = Math.min(epochSecond - FIRST_ERA_BEGAN, LAST_DATED_ERA);
        return Math.max((term >>> Integer.SIZE) + 1, byCalendar) << Integer.SIZE;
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
