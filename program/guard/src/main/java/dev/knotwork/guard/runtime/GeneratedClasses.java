package dev.knotwork.guard.runtime;

import java.lang.ref.WeakReference;
import java.net.URLClassLoader;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/** Gives the write checks to the classes that a program defines as it runs, through a loader of its own or a lookup. */
public final class GeneratedClasses {
    /** The program that has made each loader. It must not keep that alive, since it leads to the loader's classes. */
    private static final Map<ClassLoader, WeakReference<GuardedLoader>> MAKERS =
            Collections.synchronizedMap(new WeakHashMap<>());

    private GeneratedClasses() {}

    /** The program whose classes a loader defines, if any. */
    static @Nullable StaticState programOf(@Nullable ClassLoader loader) {
        GuardedLoader program = loader instanceof GuardedLoader own ? own : makerOf(loader);
        return program == null ? null : program.staticState();
    }

    private static @Nullable GuardedLoader makerOf(@Nullable ClassLoader loader) {
        WeakReference<GuardedLoader> maker = loader != null && isProgramsOwn(loader) ? MAKERS.get(loader) : null;
        return maker == null ? null : maker.get();
    }

    /** The whole class file to define in place of these bytes. */
    public static byte[] checked(ClassLoader loader, byte[] bytes, int offset, int length) {
        byte[] file =
                offset == 0 && length == bytes.length ? bytes : Arrays.copyOfRange(bytes, offset, offset + length);
        if (isProgramsOwn(loader) && ProgramLoaders.ofDefiner() instanceof GuardedLoader program) {
            MAKERS.putIfAbsent(loader, new WeakReference<>(program));
        }
        GuardedLoader maker = makerOf(loader);
        return maker == null ? file : maker.withChecks(file);
    }

    public static ByteBuffer checked(ClassLoader loader, ByteBuffer buffer) {
        if (!isProgramsOwn(loader)) {
            return buffer;
        }
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(bytes);
        return ByteBuffer.wrap(bytes); // The JDK passes its array on.
    }

    /** What the JDK generates by itself, such as a switch's table or a proxy, only passes calls on. */
    public static byte[] checked(byte[] file) {
        return Marks.isStarted() && ProgramLoaders.ofDefiner() instanceof GuardedLoader program
                ? program.withChecks(file)
                : file;
    }

    private static boolean isProgramsOwn(ClassLoader loader) {
        return Marks.isStarted()
                && !(loader instanceof GuardedLoader)
                && (loader instanceof URLClassLoader
                        || !loader.getClass().getModule().isNamed());
    }
}
