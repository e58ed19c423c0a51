package dev.knotwork.values.form;

import java.lang.reflect.Array;
import java.util.Arrays;
import java.util.HashSet;
import org.jspecify.annotations.Nullable;

/** An array of objects. */
final class ArrayForm extends Form {
    private final Slot elements;
    private final int shape;

    ArrayForm(Class<?> type) {
        super(type, Nature.MUTABLE);
        elements = Slot.of(type.componentType());
        shape = RecordForm.layout(type, new HashSet<>()).hashCode();
    }

    @Override
    void write(Encoder out, Object value, Slot slot) {
        Object[] array = (Object[]) value;
        out.writeNumber(array.length);
        for (Object element : array) {
            out.write(element, elements);
        }
    }

    @Override
    Object read(Decoder in, Slot slot) {
        @Nullable Object[] array = (Object[]) Array.newInstance(elements.type, in.readCount());
        for (int i = 0; i < array.length; i++) {
            array[i] = in.read(elements);
        }
        return array;
    }

    @Override
    public @Nullable Object[] parts(Object value) {
        return (Object[]) value;
    }

    @Override
    Object assemble(@Nullable Object trait, @Nullable Object[] parts) {
        return Arrays.copyOf(parts, parts.length, type.asSubclass(Object[].class));
    }

    @Override
    public int shape() {
        return shape;
    }
}
