package dev.knotwork.protocol;

import dev.knotwork.protocol.SectionMessage.Section;
import java.util.Arrays;

/** Goes through the claims of a {@link Section}, and then through its commits. Bad bytes give a {@link WireException}. */
public final class SectionReader {
    private final WireReader in;
    private int claimsLeft;
    private int nextClaim;
    private int nextCommit;
    private int number;
    private long high;
    private long low;
    private byte[] value = SectionDraft.NO_VALUE;

    public SectionReader(Section section) {
        in = new WireReader(section.body(), 0, section.body().length);
        claimsLeft = section.claims();
        nextClaim = in.fixedInteger();
        nextCommit = in.fixedInteger();
    }

    /** Moves to the next claim, if there is one. */
    public boolean nextClaim() {
        if (claimsLeft == 0) {
            return false;
        }
        claimsLeft--;
        number = nextClaim++;
        readKey();
        return true;
    }

    /** Moves to the next commit, if there is one. All claims must have been read. */
    public boolean nextCommit() {
        if (!in.hasMore()) {
            return false;
        }
        number = nextCommit++;
        readKey();
        int shared = in.below(value.length + 1);
        int rest = in.skipBytes();
        if (shared + rest >= CommitGate.LARGE_BYTES) {
            throw new WireException("a section has a value of " + (shared + rest) + " bytes");
        }
        value = Arrays.copyOf(value, shared + rest);
        System.arraycopy(in.array(), in.position() - rest, value, shared, rest);
        return true;
    }

    private void readKey() {
        high = in.fixed();
        low = in.fixed();
    }

    public int number() {
        return number;
    }

    public long high() {
        return high;
    }

    public long low() {
        return low;
    }

    /** The commit's, which may be kept but not changed. */
    public byte[] value() {
        return value;
    }
}
