package dev.knotwork.protocol;

import dev.knotwork.values.call.Template;
import java.nio.ByteBuffer;
import java.util.List;

/** A {@link Block} as bytes. The control log stores this form too, so changing it changes that log's format. */
public final class BlockCodec {
    /** Each form begins with its own negative number, so that it can stand where a length would. */
    private static final int LISTED = -1;

    private static final int COUNTED = -2;

    private BlockCodec() {}

    public static byte[] encode(Block block) {
        WireWriter out = new WireWriter(0);
        write(block, out);
        return out.toArray();
    }

    /** Reads the next one in a buffer that has an array. */
    public static Block decode(ByteBuffer buffer) {
        int offset = buffer.arrayOffset();
        WireReader in = new WireReader(buffer.array(), offset + buffer.position(), offset + buffer.limit());
        Block block = read(in);
        buffer.position(in.position() - offset);
        return block;
    }

    static void write(Block block, WireWriter out) {
        switch (block) {
            case Block.Listed listed -> {
                out.fixedInteger(LISTED);
                out.fixedInteger(listed.size());
                for (int i = 1; i <= listed.size(); i++) {
                    out.fixedInteger(listed.start(i) - listed.start(0));
                }
                out.append(listed.data(), listed.start(0), listed.start(listed.size()));
            }
            case Block.Counted counted -> {
                out.fixedInteger(COUNTED);
                for (byte[] part :
                        List.of(counted.template().before(), counted.template().after())) {
                    out.fixedInteger(part.length);
                    out.append(part, 0, part.length);
                }
                out.fixedInteger(counted.first());
                out.fixedInteger(counted.size());
            }
        }
    }

    static Block read(WireReader in) {
        int form = in.fixedInteger();
        require(form == LISTED || form == COUNTED);
        return form == LISTED ? readListed(in) : readCounted(in);
    }

    private static Block readListed(WireReader in) {
        int size = in.fixedInteger();
        require(size > 1 && size <= in.remaining() / Integer.BYTES);
        int[] bounds = new int[size + 1];
        for (int i = 1; i <= size; i++) {
            bounds[i] = in.fixedInteger();
            require(bounds[i] >= bounds[i - 1]);
        }
        return new Block.Listed(in.bytes(bounds[size]), bounds, 0, size);
    }

    private static Block readCounted(WireReader in) {
        Template template = new Template(in.bytes(in.fixedInteger()), in.bytes(in.fixedInteger()));
        int first = in.fixedInteger();
        int size = in.fixedInteger();
        require(size > 1 && size <= RunMessage.Submit.MAX_CALLS && first <= Integer.MAX_VALUE - (size - 1));
        require(template.before().length + template.after().length <= Template.MOST_BYTES);
        return new Block.Counted(template, first, size);
    }

    static void require(boolean isSound) {
        if (!isSound) {
            throw new WireException("a span of calls does not add up");
        }
    }
}
