package dev.knotwork.values.form;

import dev.knotwork.values.content.Refusal;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamClass;
import java.lang.reflect.Field;
import org.jspecify.annotations.Nullable;

/**
 * A field of an exception, in Java's serial form. Libraries such as Commons Math build every message from a helper
 * object, for which a user cannot write a codec. Only classes of {@code java.base}, and those under the package that
 * declares the field, are read back.
 */
@SuppressWarnings("ArrayRecordComponent") // It is only carried.
public record SerialField(byte[] bytes) {
    /** Stands for the exception itself, which its helper often points back to. */
    private enum Owner {
        ITSELF
    }

    public static SerialField of(Throwable owner, Object value) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ObjectOutputStream out = new ObjectOutputStream(bytes) {
            {
                enableReplaceObject(true);
            }

            @Override
            @SuppressWarnings("ReferenceEquality")
            protected Object replaceObject(Object object) {
                return object == owner ? Owner.ITSELF : object;
            }
        }) {
            out.writeObject(value);
        } catch (IOException e) {
            throw new Refusal(e.toString());
        }
        return new SerialField(bytes.toByteArray());
    }

    @SuppressWarnings("BanSerializableRead") // The filter admits few classes.
    public Object read(Forms forms, Throwable owner, Field field) {
        try (ObjectInputStream in = new ObjectInputStream(new ByteArrayInputStream(bytes)) {
            {
                enableResolveObject(true);
            }

            @Override
            protected Class<?> resolveClass(ObjectStreamClass type) {
                return type.getName().equals(Owner.class.getName()) ? Owner.class : forms.load(type.getName());
            }

            @Override
            protected Object resolveObject(Object object) {
                return object == Owner.ITSELF ? owner : object;
            }
        }) {
            in.setObjectInputFilter(seen -> admits(seen.serialClass(), owner, field)
                    ? ObjectInputFilter.Status.ALLOWED
                    : ObjectInputFilter.Status.REJECTED);
            return in.readObject();
        } catch (IOException | ClassNotFoundException e) {
            throw new Refusal("its field " + field.getName() + " cannot be rebuilt: " + e);
        }
    }

    private static boolean admits(@Nullable Class<?> type, Throwable owner, Field field) {
        return type == null
                || type == Owner.class
                || type.isInstance(owner)
                || type.getModule().equals(Object.class.getModule())
                || (type.getPackageName() + ".")
                        .startsWith(field.getDeclaringClass().getPackageName() + ".");
    }
}
