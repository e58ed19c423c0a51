package dev.knotwork.protocol;

import dev.knotwork.protocol.SectionMessage.Section;
import dev.knotwork.values.Key;
import java.util.Arrays;

/**
 * A {@link Section} that is being filled. {@link SectionReader} takes it apart. Most small values begin with the same
 * stamp, so each leaves out the bytes that it shares with the one before.
 */
public final class SectionDraft {
    private static final int HEAD_BYTES = 2 * Integer.BYTES;
    static final byte[] NO_VALUE = {};

    private final WireWriter claims = new WireWriter(HEAD_BYTES);
    private final WireWriter commits = new WireWriter(0);
    private byte[] lastValue = NO_VALUE;
    private int commitCount;
    private int firstClaim;
    private int firstCommit;

    public void claim(long high, long low) {
        claims.fixed(high);
        claims.fixed(low);
    }

    /** The value must not change before the section is finished. */
    public void commit(long high, long low, byte[] value) {
        commits.fixed(high);
        commits.fixed(low);
        int differs = Arrays.mismatch(lastValue, value);
        int shared = differs < 0 ? value.length : differs;
        commits.number(shared);
        commits.number(value.length - shared);
        commits.append(value, shared, value.length);
        lastValue = value;
        commitCount++;
    }

    /** The size of its claims and commits. */
    public int bytes() {
        return claims.size() - HEAD_BYTES + commits.size();
    }

    /** Gives the section, and begins the next. */
    public Section finish(int shard) {
        int claimCount = (claims.size() - HEAD_BYTES) / Key.BYTES;
        WireWriter.INT.set(claims.array(), 0, firstClaim);
        WireWriter.INT.set(claims.array(), Integer.BYTES, firstCommit);
        byte[] body = new byte[claims.size() + commits.size()];
        System.arraycopy(claims.array(), 0, body, 0, claims.size());
        System.arraycopy(commits.array(), 0, body, claims.size(), commits.size());

        firstClaim += claimCount;
        firstCommit += commitCount;
        lastValue = NO_VALUE;
        commitCount = 0;
        claims.truncate(HEAD_BYTES);
        commits.truncate(0);
        return new Section(shard, claimCount, body);
    }
}
