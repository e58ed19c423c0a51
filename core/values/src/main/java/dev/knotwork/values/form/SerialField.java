package dev.knotwork.values.form;

import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.raw.RawObjects;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.ObjectInputFilter;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamClass;
import java.io.Serializable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import javax.xml.stream.Location;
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

    /** The caller's thread stands for the one that threw, as it is the same in plain Java. */
    private record PerThread(@Nullable Serializable value) implements Serializable {
        @SuppressWarnings("ThreadLocalUsage") // The library keeps it in an object.
        ThreadLocal<?> rebuild() {
            ThreadLocal<@Nullable Object> local = new ThreadLocal<>();
            local.set(value);
            return local;
        }
    }

    /** The JDK's own class for this cannot be copied. */
    private record XmlPlace(
            int getLineNumber,
            int getColumnNumber,
            int getCharacterOffset,
            @Nullable String getPublicId,
            @Nullable String getSystemId,
            String text)
            implements Location, Serializable {
        XmlPlace(Location at) {
            this(
                    at.getLineNumber(),
                    at.getColumnNumber(),
                    at.getCharacterOffset(),
                    at.getPublicId(),
                    at.getSystemId(),
                    at.toString());
        }

        @Override
        public String toString() {
            return text;
        }
    }

    /** A transient field's text. A helper keeps its description of a stream there, and cannot make it again without that. */
    @SuppressWarnings("serial") // The holder has been serialized once.
    private record Text(Object holder, String field, String text) implements Serializable {}

    @SuppressWarnings("serial")
    private record Whole(Object value, List<Text> texts) implements Serializable {}

    public static SerialField of(Throwable owner, Object value) {
        List<Text> texts = new ArrayList<>();
        var _ = write(owner, value, part -> {
            for (Field field : part.getClass().getDeclaredFields()) {
                if (Modifier.isTransient(field.getModifiers())
                        && !Modifier.isStatic(field.getModifiers())
                        && !part.getClass().getModule().isNamed()
                        && RawObjects.get(field, part) instanceof String text) {
                    texts.add(new Text(part, field.getName(), text));
                }
            }
        });
        return write(owner, new Whole(value, texts), _ -> {});
    }

    /** Whether this is an object of the JDK's that travels only in this form. */
    public static boolean isNeededFor(Object value) {
        return value instanceof Location && value.getClass().getModule().isNamed();
    }

    private static SerialField write(Throwable owner, Object value, Consumer<Object> parts) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ObjectOutputStream out = new ObjectOutputStream(bytes) {
            {
                enableReplaceObject(true);
            }

            @Override
            @SuppressWarnings("ReferenceEquality")
            protected Object replaceObject(Object object) {
                if (object != owner) {
                    parts.accept(object);
                }
                return switch (object) {
                    case Location at when isNeededFor(at) -> new XmlPlace(at);
                    case ThreadLocal<?> local
                    when local.getClass() == ThreadLocal.class
                            && (local.get() == null || local.get() instanceof Serializable) ->
                        new PerThread((Serializable) local.get());
                    default -> object == owner ? Owner.ITSELF : object;
                };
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
                return Stream.of(SerialField.class.getDeclaredClasses())
                        .filter(own -> own.getName().equals(type.getName()))
                        .findAny()
                        .orElseGet(() -> forms.load(type.getName()));
            }

            @Override
            protected Object resolveObject(Object object) {
                return object == Owner.ITSELF ? owner : object instanceof PerThread local ? local.rebuild() : object;
            }
        }) {
            in.setObjectInputFilter(seen -> admits(seen.serialClass(), owner, field)
                    ? ObjectInputFilter.Status.ALLOWED
                    : ObjectInputFilter.Status.REJECTED);
            Object read = in.readObject();
            if (read instanceof Whole(Object value, List<Text> texts)) {
                texts.forEach(each ->
                        RawObjects.set(RawObjects.field(each.holder.getClass(), each.field), each.holder, each.text));
                return value;
            }
            return read;
        } catch (IOException | ClassNotFoundException e) {
            throw new Refusal("its field " + field.getName() + " cannot be rebuilt: " + e);
        }
    }

    private static boolean admits(@Nullable Class<?> type, Throwable owner, Field field) {
        return type == null
                || type.getNestHost() == SerialField.class
                || type.isInstance(owner)
                || type.getModule().equals(Object.class.getModule())
                || (type.getPackageName() + ".")
                        .startsWith(field.getDeclaringClass().getPackageName() + ".");
    }
}
