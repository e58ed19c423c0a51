package dev.knotwork.code;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.values.Key;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;

/** All that is kept of a function's analysis. */
record Finding(Key identity) {
    /** Only a process of the same build may read it. */
    static byte[] encode(Map<Symbol, Finding> findings) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataOutputStream out = new DataOutputStream(bytes)) {
            for (Map.Entry<Symbol, Finding> entry : findings.entrySet()) {
                Finding finding = entry.getValue();
                out.writeUTF(entry.getKey().toString());
                out.writeLong(finding.identity.high());
                out.writeLong(finding.identity.low());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    static Map<Symbol, Finding> decode(byte[] bytes) {
        Map<Symbol, Finding> findings = new HashMap<>();
        try (DataInputStream in = new DataInputStream(new ByteArrayInputStream(bytes))) {
            while (in.available() > 0) {
                findings.put(Symbol.parse(in.readUTF()), new Finding(new Key(in.readLong(), in.readLong())));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return findings;
    }
}
