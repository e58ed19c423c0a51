package dev.knotwork.values;

import java.lang.reflect.Method;

/** Encodes the values of one class loader's program. Signatures only: the encoding is not written yet. */
@SuppressWarnings({"UnusedVariable", "DoNotCallSuggester"})
public final class Values {
    public Values(ClassLoader loader, ChunkStore store) {}

    public Signature signature(Method method) {
        throw new UnsupportedOperationException("not written yet");
    }
}
