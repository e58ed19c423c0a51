package dev.knotwork.code.classfile;

import dev.knotwork.values.Key;
import java.nio.ByteBuffer;

/** Hashes a list of parts, keeping the boundaries between them and every char, unpaired surrogates too. */
public final class Digest {
    private final StringBuilder text = new StringBuilder();

    public Digest add(Object... parts) {
        for (Object part : parts) {
            String written = part.toString();
            text.append(written.length()).append(':').append(written);
        }
        return this;
    }

    /** Returns the digest, and lets go of the parts. */
    public Key finish() {
        ByteBuffer bytes = ByteBuffer.allocate(Character.BYTES * text.length());
        bytes.asCharBuffer().put(text.toString());
        text.setLength(0);
        text.trimToSize();
        return Key.ofContent(bytes.array());
    }
}
