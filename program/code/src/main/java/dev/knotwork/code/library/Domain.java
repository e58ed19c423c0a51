package dev.knotwork.code.library;

import dev.knotwork.code.classfile.Header;
import dev.knotwork.values.Key;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The classes of one library that share their first two package names, such as {@code com/acme}. It is the unit by
 * which the authors' code is told from their libraries, since a fat jar mixes the two.
 */
public final class Domain {
    /** What a domain says of its classes as a whole, so that most of them need never be listed. */
    public record Summary(int size, boolean usesKnotwork, boolean reflective, Key digest, List<String> refersTo) {}

    public final String name;
    public final Summary summary;

    private final byte[] packedHeaders;
    private volatile @Nullable Map<String, Header> headers;

    Domain(String name, Summary summary, SortedMap<String, Header> classes) {
        this.name = name;
        this.summary = summary;
        this.packedHeaders = Stored.bytes(out -> {
            for (Map.Entry<String, Header> each : classes.entrySet()) {
                out.writeUTF(each.getKey());
                each.getValue().write(out);
            }
        });
    }

    Domain(DataInputStream in) throws IOException {
        name = in.readUTF();
        summary =
                new Summary(in.readInt(), in.readBoolean(), in.readBoolean(), Stored.readKey(in), Stored.readTexts(in));
        packedHeaders = new byte[in.readInt()];
        in.readFully(packedHeaders);
    }

    void write(DataOutputStream out) throws IOException {
        out.writeUTF(name);
        out.writeInt(summary.size);
        out.writeBoolean(summary.usesKnotwork);
        out.writeBoolean(summary.reflective);
        Stored.writeKey(out, summary.digest);
        Stored.writeTexts(out, summary.refersTo);
        out.writeInt(packedHeaders.length);
        out.write(packedHeaders);
    }

    /** The name of the domain that a class belongs to. */
    public static String of(String className) {
        int second = className.indexOf('/', className.indexOf('/') + 1);
        return second < 0 ? Classes.packageOf(className) : className.substring(0, second);
    }

    /** Its classes, in order of name. */
    public Map<String, Header> classes() {
        Map<String, Header> known = headers;
        if (known == null) {
            Map<String, Header> unpacked = LinkedHashMap.newLinkedHashMap(summary.size);
            try (DataInputStream in = new DataInputStream(new ByteArrayInputStream(packedHeaders))) {
                for (int i = 0; i < summary.size; i++) {
                    unpacked.put(in.readUTF(), Header.read(in));
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            headers = known = Collections.unmodifiableMap(unpacked);
        }
        return known;
    }
}
