package dev.knotwork.protocol;

import dev.knotwork.protocol.SectionMessage.Section;
import dev.knotwork.values.Key;

/** A {@link Section} that is being filled. {@link SectionReader} takes it apart. */
public final class SectionDraft {
    private static final int HEAD_BYTES = 2 * Integer.BYTES;

    private final WireWriter claims = new WireWriter(HEAD_BYTES);
    private final WireWriter commits = new WireWriter(0);
    private int commitCount;
    private int firstClaim;
    private int firstCommit;

    public void claim(long high, long low) {
        claims.fixed(high);
        claims.fixed(low);
    }

    public void commit(long high, long low, byte[] value) {
        commits.fixed(high);
        commits.fixed(low);
        commits.bytes(value);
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
        commitCount = 0;
        claims.truncate(HEAD_BYTES);
        commits.truncate(0);
        return new Section(shard, claimCount, body);
    }
}
