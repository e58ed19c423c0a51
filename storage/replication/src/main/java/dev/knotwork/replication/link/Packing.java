package dev.knotwork.replication.link;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.BiFunction;
import java.util.function.IntFunction;

/**
 * A shorter form in which a group's entries cross the network. No log ever holds it. Any thread may use it.
 *
 * @param packer gives an entry as it is, or in fewer bytes. For those it may ask for an array of some length.
 */
public record Packing(BiFunction<byte[], IntFunction<byte[]>, ByteBuffer> packer, Unpacker unpacker) {
    public static final Packing NONE = new Packing((entry, _) -> ByteBuffer.wrap(entry), (_, _, _) -> {
        throw new IOException("An entry is packed, which those of this group never are");
    });

    public interface Unpacker {
        /** @param size that of the entry */
        byte[] unpack(byte[] packed, int length, int size) throws IOException;
    }

    void write(byte[] entry, Connection link) throws IOException {
        ByteBuffer sent = packer.apply(entry, link::scratch);
        link.out.writeInt(sent.limit());
        link.out.write(sent.array(), sent.arrayOffset(), sent.limit());
    }

    /** @param size that of the entry */
    byte[] read(Connection link, int size) throws IOException {
        int length = RaftCodec.within(link.in.readInt(), size);
        byte[] sent = length == size ? new byte[size] : link.scratch(length);
        link.in.readFully(sent, 0, length);
        return length == size ? sent : unpacker.unpack(sent, length, size);
    }
}
