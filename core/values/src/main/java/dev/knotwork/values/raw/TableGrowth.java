package dev.knotwork.values.raw;

import java.io.IOException;
import java.io.ObjectOutput;
import java.io.ObjectOutputStream;
import java.lang.invoke.MethodHandle;
import java.util.HashMap;
import java.util.HashSet;

/**
 * When a {@code HashMap} or a {@code HashSet} will grow, which decides the order of the entries that it gets later. No
 * method tells, so this poses as a serial stream and listens to what the table writes. It keeps no bytes.
 */
public final class TableGrowth extends ObjectOutputStream {
    private static final MethodHandle MAP_FIELDS =
            RawObjects.serializer("defaultWriteObjectForSerialization", HashMap.class);
    private static final MethodHandle SET_WRITER = RawObjects.serializer("writeObjectForSerialization", HashSet.class);

    public float loadFactor;

    /** The number of buckets that a table with none yet will start with, or 0 for the default. */
    public int plannedBuckets = -1;

    private TableGrowth() throws IOException {}

    public static TableGrowth of(Object table) {
        try {
            TableGrowth growth = new TableGrowth();
            (table instanceof HashMap ? MAP_FIELDS : SET_WRITER).invoke(table, growth);
            return growth;
        } catch (Throwable e) {
            throw RawObjects.impossible(e);
        }
    }

    @Override
    public void writeInt(int value) {
        plannedBuckets = plannedBuckets < 0 ? value : plannedBuckets;
    }

    @Override
    public void writeFloat(float value) {
        loadFactor = value;
    }

    @Override
    public void defaultWriteObject() {}

    @Override
    public void writeFields() {}

    @Override
    public PutField putFields() {
        return new PutField() {
            @Override
            public void put(String name, int value) {
                writeInt(value);
            }

            @Override
            public void put(String name, float value) {
                writeFloat(value);
            }

            @Override
            public void put(String name, boolean value) {}

            @Override
            public void put(String name, byte value) {}

            @Override
            public void put(String name, char value) {}

            @Override
            public void put(String name, short value) {}

            @Override
            public void put(String name, long value) {}

            @Override
            public void put(String name, double value) {}

            @Override
            public void put(String name, Object value) {}

            @Override
            @SuppressWarnings("removal")
            public void write(ObjectOutput out) {}
        };
    }
}
