package dev.knotwork.values.program;

/** A class loader that knows which of its libraries' objects are random generators with no seed. */
public interface Generators {
    /** Whether it is one that an ordinary function has made. Its copies would count as seeded. */
    boolean isUnseeded(Object object);
}
