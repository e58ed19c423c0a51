package dev.knotwork.replication.member;

import dev.knotwork.replication.link.Connection;
import dev.knotwork.replication.link.RaftCodec;
import dev.knotwork.replication.raft.Position;
import java.io.IOException;

/**
 * What a member tells a damaged or full peer that wants to give up its folder.
 *
 * @param whole whether it holds all that it has acknowledged, and knows of no damage
 * @param state how far its log goes if it has a state to give and is not in doubt, and otherwise {@link Position#FOUNDING}
 * @param bytes about how much an empty member would take from it
 */
record Condition(boolean whole, Position state, long bytes) {
    /** That of a member that is damaged too, or has not joined yet. */
    static final Condition NOTHING = new Condition(false, Position.FOUNDING, 0);

    static Condition read(Connection link) throws IOException {
        link.awaitReply();
        return new Condition(link.in.readBoolean(), RaftCodec.readPosition(link.in), link.in.readLong());
    }

    void write(Connection link) throws IOException {
        link.sayOk();
        link.out.writeBoolean(whole);
        RaftCodec.write(state, link.out);
        link.out.writeLong(bytes);
    }
}
