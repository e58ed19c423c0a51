package dev.knotwork.protocol;

/**
 * Consecutive messages of a frame, of which all or none are {@linkplain Precedence#BULK bulk}. A tag and a length come first, so
 * that a receiver can put bulk aside unread. Messages with no such header reach to the end of their frame.
 */
public record Stretch(boolean isBulk, WireReader messages) {
    private static final int BULK = 126;
    private static final int OTHER = 127;

    /** Takes the next stretch of a frame, and shares its array. */
    public static Stretch read(WireReader frame) {
        int tag = frame.array()[frame.position()];
        if (tag != BULK && tag != OTHER) {
            return new Stretch(false, frame.slice(frame.remaining()));
        }
        frame.tag();
        return new Stretch(tag == BULK, frame.slice(frame.fixedInteger()));
    }

    /** Writes a header, and returns where the messages start. */
    static int begin(WireWriter frame, boolean isBulk) {
        frame.tag(isBulk ? BULK : OTHER);
        frame.fixedInteger(0);
        return frame.size();
    }

    /** Makes a stretch reach to the end of what is written. */
    static void extend(WireWriter frame, int start) {
        WireWriter.INT.set(frame.array(), start - Integer.BYTES, frame.size() - start);
    }
}
