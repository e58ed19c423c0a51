package dev.knotwork.values.form;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.raw.RawObjects;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Field;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Looks at classes and objects, whatever their modules allow, so that two processes can compare them. */
public final class Inspection {
    private static final class Trusted {
        static final MethodHandles.Lookup LOOKUP = RawObjects.trustedLookup();
        static final MethodHandle FIND_LOADED = RawObjects.reflect(() -> LOOKUP.findVirtual(
                ClassLoader.class, "findLoadedClass", MethodType.methodType(Class.class, String.class)));
    }

    /** The JDK's values name no content, and taking a digest stores none. */
    private static final class NoStore implements ChunkStore {
        @Override
        public CompletableFuture<byte[]> read(Key key) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<Boolean> has(Key key) {
            throw new UnsupportedOperationException();
        }

        @Override
        public CompletableFuture<?> write(Key key, byte[] chunk) {
            throw new UnsupportedOperationException();
        }
    }

    private static final Values OF_JDK = new Values(ClassLoader.getPlatformClassLoader(), new NoStore());

    private static final boolean IS_AVAILABLE = probe();

    private Inspection() {}

    private static boolean probe() {
        try {
            var _ = RawObjects.trustedLookup();
            return true;
        } catch (RuntimeException | LinkageError _) {
            return false;
        }
    }

    /** Whether this JVM has {@code sun.misc.Unsafe}. Without it, only digests and the getters of open fields work. */
    public static boolean isAvailable() {
        return IS_AVAILABLE;
    }

    /** The digest of the encoding of one of the JDK's values, or null if it has none. No program's codec has a say. */
    public static @Nullable Key digest(Object value) {
        return SideWalks.tryDigest(OF_JDK, value);
    }

    /** Encodes small values. One that would need content of its own gets an {@code UnsupportedOperationException}. */
    public static Values withoutStore(ClassLoader loader) {
        return new Values(loader, new NoStore());
    }

    /** Whether the class's initializer has ended. Asking does not start it. */
    public static boolean isInitialized(Class<?> type) {
        return RawObjects.isInitialized(type);
    }

    /** The class of this name, if the loader or one above it has loaded it already. */
    public static @Nullable Class<?> loaded(ClassLoader loader, String name) {
        try {
            Class<?> type = (Class<?>) Trusted.FIND_LOADED.invokeExact(loader, name);
            return type != null || loader.getParent() == null ? type : loaded(loader.getParent(), name);
        } catch (Throwable e) {
            throw RawObjects.impossible(e);
        }
    }

    /** Reads a field of the object that it is given. */
    public static MethodHandle getter(Field field) {
        return RawObjects.reflect(() ->
                        (field.trySetAccessible() ? MethodHandles.lookup() : Trusted.LOOKUP).unreflectGetter(field))
                .asType(MethodType.genericMethodType(1));
    }

    /** Where in its object this JVM has put a field. */
    public static long offsetOf(Field field) {
        try {
            Class<?> unsafe = Class.forName("jdk.internal.misc.Unsafe");
            return (long) Trusted.LOOKUP
                    .findVirtual(unsafe, "objectFieldOffset", MethodType.methodType(long.class, Field.class))
                    .invoke(staticMethod(unsafe, "getUnsafe", unsafe).invoke(), field);
        } catch (Throwable thrown) {
            throw RawObjects.impossible(thrown);
        }
    }

    /** Reads one static field. Unlike reflection, this loads the types of no other fields. */
    public static MethodHandle staticGetter(Class<?> owner, String name, Class<?> type) {
        return RawObjects.reflect(() -> Trusted.LOOKUP.findStaticGetter(owner, name, type));
    }

    public static MethodHandle staticMethod(Class<?> owner, String name, Class<?> result) {
        return RawObjects.reflect(() -> Trusted.LOOKUP.findStatic(owner, name, MethodType.methodType(result)));
    }

    /** The owner, name and descriptor of each member in a hidden class's constant pool, since it has no class file. */
    public static Set<List<String>> calledBy(Class<?> type) {
        MethodHandles.Lookup trusted = Trusted.LOOKUP;
        try {
            Class<?> pools = Class.forName("jdk.internal.reflect.ConstantPool");
            Object pool = trusted.findVirtual(Class.class, "getConstantPool", MethodType.methodType(pools))
                    .invoke(type);
            int size = (int) trusted.findVirtual(pools, "getSize", MethodType.methodType(int.class))
                    .invoke(pool);
            MethodHandle member =
                    trusted.findVirtual(pools, "getMemberRefInfoAt", MethodType.methodType(String[].class, int.class));
            Set<List<String>> found = new HashSet<>();
            for (int i = 1; i < size; i++) {
                try {
                    found.add(List.of((String[]) member.invoke(pool, i)));
                } catch (IllegalArgumentException _) {
                    // This entry is no member.
                }
            }
            return found;
        } catch (Throwable thrown) {
            throw RawObjects.impossible(thrown);
        }
    }
}
