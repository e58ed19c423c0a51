package dev.knotwork.values.form;

import dev.knotwork.values.fields.Findings;
import dev.knotwork.values.fields.Repeatability;
import dev.knotwork.values.raw.RawObjects;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The methods by which a serializable class says how it is copied. No serial stream is ever written or read. */
public final class SerialHooks {
    /** By the time that {@code readObject} is called, the fields that it asks for have been set. */
    private static final class AlreadyRead extends ObjectInputStream {
        AlreadyRead() throws IOException {}

        @Override
        public void defaultReadObject() {}

        @Override
        public void close() {}
    }

    private SerialHooks() {}

    static @Nullable Method writer(Class<?> type) {
        return declared(type, "writeObject", ObjectOutputStream.class);
    }

    static @Nullable Method reader(Class<?> type) {
        return declared(type, "readObject", ObjectInputStream.class);
    }

    /** The class's {@code readResolve} or {@code writeReplace}, which it may inherit. */
    public static @Nullable Method inherited(Class<?> type, String name) {
        for (Class<?> owner = type; owner != null && !Member.isJdk(owner); owner = owner.getSuperclass()) {
            Method method = declared(owner, name);
            if (method != null) {
                return owner == type || !Modifier.isPrivate(method.getModifiers()) ? method : null;
            }
        }
        return null;
    }

    /** Whether a {@code writeReplace} may give what can be turned back. If not, there is no reason to run it. */
    static boolean mayBeResolved(Method replacer, Values values) {
        List<String> made = values.program
                .findings()
                .about(
                        replacer.getDeclaringClass(),
                        "makes " + replacer,
                        Findings.Reads.CALLEES,
                        files -> Repeatability.classesMadeBy(replacer, files));
        return made.isEmpty()
                || made.stream().anyMatch(proxy -> inherited(values.forms.load(proxy), "readResolve") != null);
    }

    static void restore(Method reader, Object copy) {
        try (ObjectInputStream in = new AlreadyRead()) {
            RawObjects.call(reader, copy, in);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static @Nullable Method declared(Class<?> type, String name, Class<?>... parameters) {
        if (Serializable.class.isAssignableFrom(type)) {
            for (Method method : type.getDeclaredMethods()) {
                if (method.getName().equals(name)
                        && Arrays.equals(method.getParameterTypes(), parameters)
                        && method.trySetAccessible()) {
                    return method;
                }
            }
        }
        return null;
    }
}
