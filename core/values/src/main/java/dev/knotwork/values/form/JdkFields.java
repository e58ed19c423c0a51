package dev.knotwork.values.form;

import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Field;
import java.util.List;

/** Copies one of the JDK's objects by a fixed list of its fields. */
final class JdkFields {
    private JdkFields() {}

    static void write(Encoder out, List<Field> fields, Object owner) {
        for (Field field : fields) {
            out.write(RawObjects.get(field, owner), Slot.of(field.getType()));
        }
    }

    /** Returns the owner. */
    static <T> T read(Decoder in, List<Field> fields, T owner) {
        for (Field field : fields) {
            RawObjects.set(field, owner, in.read(Slot.of(field.getType())));
        }
        return owner;
    }
}
