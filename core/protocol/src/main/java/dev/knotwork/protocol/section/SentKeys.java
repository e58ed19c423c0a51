package dev.knotwork.protocol.section;

import dev.knotwork.protocol.SectionMessage.Verdict;
import dev.knotwork.protocol.WireException;

/** A worker's claims to one shard, or its commits, that no {@link Verdict} has passed yet. They lie in a ring, by number. */
final class SentKeys {
    private static final int WORDS = 3;
    private static final int LEAST_KEYS = 16;

    /** For each key its halves, and then a word with its value's checksum above what it counts for in {@link #bytes}. */
    private long[] words = new long[LEAST_KEYS * WORDS];

    private int mask = LEAST_KEYS - 1;
    private int first;
    private int end;
    private long bytes;

    void add(long high, long low, int checksum, int itsBytes) {
        if (end - first > mask) {
            grow();
        }
        int at = placeOf(end++);
        words[at] = high;
        words[at + 1] = low;
        words[at + 2] = (long) checksum << Integer.SIZE | itsBytes;
        bytes += itsBytes;
    }

    /** The sum of their sizes. */
    long bytes() {
        return bytes;
    }

    /** Counts none of them in {@link #bytes} any more. They may still get verdicts. */
    void writeOff() {
        for (int number = first; number != end; number++) {
            words[placeOf(number) + 2] &= -1L << Integer.SIZE;
        }
        bytes = 0;
    }

    /** Throws unless a verdict is on the very keys that have its numbers here. */
    void check(Verdict verdict) {
        int skipped = verdict.first() - first;
        if (skipped < 0 || verdict.count() < 0 || (long) skipped + verdict.count() > end - first) {
            throw new WireException("a verdict is on keys that await none");
        }
        int checksum = 0;
        for (int i = 0; i < verdict.count(); i++) {
            checksum = Verdict.checksumWith(checksum, low(verdict.first() + i));
        }
        if (checksum != verdict.checksum()) {
            throw new WireException("a verdict is on other keys than were sent under its numbers");
        }
    }

    void dropBefore(int number) {
        for (; first != number; first++) {
            bytes -= (int) words[placeOf(first) + 2];
        }
    }

    long high(int number) {
        return words[placeOf(number)];
    }

    long low(int number) {
        return words[placeOf(number) + 1];
    }

    int checksum(int number) {
        return (int) (words[placeOf(number) + 2] >>> Integer.SIZE);
    }

    private int placeOf(int number) {
        return (number & mask) * WORDS;
    }

    /** In a ring of twice the size, each key lies where it did in one half or the other. */
    private void grow() {
        long[] old = words;
        words = new long[2 * old.length];
        System.arraycopy(old, 0, words, 0, old.length);
        System.arraycopy(old, 0, words, old.length, old.length);
        mask = 2 * mask + 1;
    }
}
