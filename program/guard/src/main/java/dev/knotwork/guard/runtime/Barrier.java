package dev.knotwork.guard.runtime;

import dev.knotwork.guard.runtime.Jit.ForceInline;
import java.nio.ByteBuffer;
import java.text.DateFormat;
import java.text.Format;
import java.text.ParsePosition;
import java.util.Date;
import java.util.TimeZone;
import org.jspecify.annotations.Nullable;

/**
 * What woven code calls before a write. Each check reads the target's mark, and leaves the rare marked one to {@link
 * Rules}. This class is in use from the JVM's first bytecodes on, so its initializer must stay this small.
 */
public final class Barrier {
    /** How the names of the methods that the weaver adds to a class begin. */
    public static final String FIELD_CHECK = "knotwork$write";

    private static final int CLASS_GROUPS = 1 << 15;

    /** Not zero once an object of a class in that group has been marked. Programs seldom store shorts, so the JIT can keep it in a register. */
    private static final short[] WATCHED = new short[CLASS_GROUPS];

    private Barrier() {}

    /** The group of a class, by its internal name. */
    public static int indexOf(String className) {
        return className.hashCode() & (CLASS_GROUPS - 1);
    }

    static void watch(Class<?> type) {
        WATCHED[indexOf(type.getName().replace('.', '/'))] = 1;
    }

    @ForceInline
    public static int isWatched(int index) {
        return WATCHED[index];
    }

    /** Whether entering a method takes the full check, since this thread's {@link MethodTable} does not settle it. */
    @ForceInline
    public static boolean isWatched(Class<?> owner, int method, int needs) {
        MethodTable table = Vm.methodTable();
        return table == null || !table.has(owner, method, needs);
    }

    @ForceInline
    public static int markOf(@Nullable Object target) {
        return Marks.of(target);
    }

    @ForceInline
    public static void field(Object target, @Nullable Object value, String field, int kind, Class<?> writer) {
        if (Marks.of(target) != 0) {
            Rules.field(target, value, 0, field, kind, writer);
        }
    }

    /** A store of a number, whose bits are given. */
    @ForceInline
    public static void number(Object target, long bits, String field, int kind, Class<?> writer) {
        if (Marks.of(target) != 0) {
            Rules.field(target, null, bits, field, kind, writer);
        }
    }

    public static void staticField(@Nullable Object value, String field, int kind, Class<?> writer) {
        Rules.staticField(Layout.of(writer).staticNamed(field), value, kind, writer);
    }

    /** A store of a reference in an array, or any store by {@code Unsafe}. */
    @ForceInline
    public static void element(Object target, @Nullable Object value) {
        if (Marks.of(target) != 0) {
            Rules.unnamed(target, value);
        }
    }

    @ForceInline
    public static void array(Object target) {
        arrayWithMark(target, Marks.of(target));
    }

    @ForceInline
    public static void arrayWithMark(Object target, int mark) {
        if (mark != 0) {
            Rules.unnamed(target, null);
        }
    }

    @ForceInline
    public static Object arrayUnlessLast(Object target, @Nullable Object last) {
        if (target != last) {
            array(target);
        }
        return target;
    }

    @ForceInline
    public static void arrayCopy(Object target, int length) {
        if (Marks.of(target) != 0 && length != 0) {
            Rules.unnamed(target, null);
        }
    }

    /** {@code Unsafe} reaches a static field as an offset in its class's object. */
    @ForceInline
    public static void unsafeStatic(@Nullable Object base, long offset) {
        if (base instanceof Class<?> type && GeneratedClasses.programOf(type.getClassLoader()) != null) {
            Rules.staticField(Layout.of(type).staticAt(offset), null, 0, null);
        }
    }

    /** Native code is about to fill a direct buffer, or some of an array of them. A store of no bytes stands for that. */
    public static void filling(@Nullable Object target) {
        if (target instanceof ByteBuffer buffer && buffer.isDirect() && !buffer.isReadOnly()) {
            buffer.put(0, new byte[0]);
        } else if (target instanceof ByteBuffer[] buffers) {
            for (ByteBuffer buffer : buffers) {
                filling(buffer);
            }
        }
    }

    /** A method of a cache that tells how many entries it has, or which. */
    @ForceInline
    public static void cacheLook(Object cache) {
        if (Marks.state(cache) > Marks.SHARED) {
            Rules.cacheLook(cache);
        }
    }

    public static void threadLocalSet(ThreadLocal<?> local) {
        element(local, null);
    }

    public static void threadLocalStarts(@Nullable Object value, ThreadLocal<?> local) {
        if (Marks.state(local) == Marks.SHARED && value != null) {
            Rules.threadLocalStarts(local, value);
        }
    }

    /** A {@code ClassValue} keeps its values in their classes, where no marking finds them. So each is marked when it is read. */
    @ForceInline
    public static void classValue(@Nullable Object value, ClassValue<?> holder) {
        if (Marks.of(holder) != 0 && value != null) {
            Rules.classValue(holder, value);
        }
    }

    /** The program's own code is about to compute a value that will be kept, so it must not be stopped meanwhile. */
    public static void classValueMisses(Object holder) {
        if (Marks.of(holder) != 0 && Layout.of(holder.getClass()).author == Layout.Author.PROGRAM) {
            Effects.before();
            CacheWrites.before();
        }
    }

    /** A generator has seeded itself, so anybody may step it. A subclass may have state of its own, and gets no such trust. */
    public static void unseeded(Object generator, Object state, Class<?> type) {
        if (generator.getClass() == type) {
            Marks.setUnseeded(generator, true);
            Marks.setUnseeded(state, true);
        }
    }

    /** A generator is about to be given a seed, after which its steps are changes. */
    public static void seeding(Object generator, @Nullable Object state) {
        Rules.setting(generator);
        if (state != null) {
            Marks.setUnseeded(generator, false);
            Marks.setUnseeded(state, false);
        }
    }

    /** The JDK keeps a resource bundle where no static field leads, so a change to what it holds would go unseen. */
    public static void bundleValue(Object value, Object bundle) {
        if (Marks.isStarted()
                && !(value instanceof String)
                && bundle.getClass().getClassLoader() instanceof GuardedLoader) {
            Rules.bundleValue(value, Layout.of(bundle.getClass()));
        }
    }

    /** A pool is about to show what earlier tasks have left in it. */
    public static void poolLook(Object pool) {
        if (Marks.state(pool) != 0) {
            SharedThreads.beforeLookIntoPool();
        }
    }

    /** A pool, a timer or a client is about to be shut down. */
    public static void closing(Object pool) {
        if (Marks.isStarted()) {
            SharedThreads.beforeClosing(pool);
        }
    }

    /** A call site is about to get another target. */
    public static void retargeting(Object site) {
        Rules.setting(site);
    }

    /** A format keeps its working state in itself. So one that is shared works on a copy, and is then safe to share. */
    public static Format ownFormat(Format format) {
        return Marks.of(format) == 0 ? format : (Format) format.clone();
    }

    /** Parsing the name of a zone gives the format that zone, which is a change to a shared one. */
    public static @Nullable Date parseShared(DateFormat format, String text, ParsePosition position) {
        DateFormat own = (DateFormat) format.clone();
        TimeZone before = own.getTimeZone();
        Date date = own.parse(text, position);
        if (!own.getTimeZone().equals(before)) {
            format.setTimeZone(own.getTimeZone());
        }
        return date;
    }

    public static void initializing(Class<?> type) {
        Initializer.begin(type);
    }

    public static void initialized(Class<?> type) {
        Initializer.end(type, true);
    }

    public static void initializerFailed(Class<?> type) {
        Initializer.end(type, false);
    }
}
