package dev.knotwork.replication.admission;

import dev.knotwork.replication.folder.Standing;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * What a running member tells its peers about itself.
 *
 * @param last the last entry in its log
 * @param admitted whether it takes part in elections yet
 * @param contending whether it leads or is a candidate
 */
public record Report(long cluster, Standing standing, long term, TermIndex last, boolean admitted, boolean contending) {
    static Report read(DataInput in) throws IOException {
        long cluster = in.readLong();
        int standing = in.readUnsignedByte();
        if (standing >= Standing.values().length) {
            throw new IOException("Unknown standing " + standing);
        }
        return new Report(
                cluster,
                Standing.values()[standing],
                in.readLong(),
                TermIndex.valueOf(in.readLong(), in.readLong()),
                in.readBoolean(),
                in.readBoolean());
    }

    void write(DataOutput out) throws IOException {
        out.writeLong(cluster);
        out.writeByte(standing.ordinal());
        out.writeLong(term);
        out.writeLong(last.getTerm());
        out.writeLong(last.getIndex());
        out.writeBoolean(admitted);
        out.writeBoolean(contending);
    }
}
