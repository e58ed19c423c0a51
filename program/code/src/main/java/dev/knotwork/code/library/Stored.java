package dev.knotwork.code.library;

import dev.knotwork.values.Key;
import java.io.ByteArrayOutputStream;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/** The pieces of which the stored forms of bundles and indexes are made. */
public final class Stored {
    public interface Writer {
        void write(DataOutputStream out) throws IOException;
    }

    private Stored() {}

    public static byte[] bytes(Writer writer) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataOutputStream out = new DataOutputStream(bytes)) {
            writer.write(out);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    public static void writeKey(DataOutput out, Key key) throws IOException {
        out.writeLong(key.high());
        out.writeLong(key.low());
    }

    public static Key readKey(DataInput in) throws IOException {
        return new Key(in.readLong(), in.readLong());
    }

    public static void writeTexts(DataOutput out, Collection<String> texts) throws IOException {
        out.writeInt(texts.size());
        for (String text : texts) {
            out.writeUTF(text);
        }
    }

    public static List<String> readTexts(DataInput in) throws IOException {
        List<String> texts = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            texts.add(in.readUTF());
        }
        return texts;
    }
}
