package dev.knotwork.guard.runtime;

import java.lang.classfile.CodeBuilder;
import java.lang.invoke.MethodHandleInfo;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reports where the JDK is about to initialize a program's class, as for reflection or a method reference. Once an
 * initializer has begun, nothing can stop it without leaving its class unusable.
 */
public final class ClassStarts {
    /** The name of the hook that woven code, and a method reference, call before a class starts. */
    public static final String HOOK = "starting";

    /** Hears only of classes of a {@link GuardedLoader}. */
    public interface Listener {
        /** It may throw. */
        void before(ClassLoader loader, String className);

        /** A lazy getter is about to fill a field of static state, as an initializer might have. It may throw. */
        void beforeFilling(String field);

        /** Adds to the code by which a method reference calls a static method or a constructor of a class. */
        Consumer<CodeBuilder> referringTo(Class<?> type, Consumer<CodeBuilder> call);
    }

    private static volatile @Nullable Listener listener;

    private ClassStarts() {}

    public static void listen(Listener only) {
        listener = only;
    }

    public static void before(@Nullable Class<?> type) {
        if (listener != null && type != null && !type.isHidden()) {
            beforeNamed(type.getName(), true, type.getClassLoader());
        }
    }

    public static void beforeNamed(@Nullable String name, boolean initializes, @Nullable ClassLoader loader) {
        Listener told = listener;
        if (told != null && name != null && initializes && loader instanceof GuardedLoader) {
            told.before(loader, name);
        }
    }

    static void beforeFilling(String field) {
        Listener told = listener;
        if (told != null) {
            told.beforeFilling(field);
        }
    }

    /** @param maker the class in which the lambda or the method reference is written */
    public static Consumer<CodeBuilder> forwarding(
            Consumer<CodeBuilder> call, MethodHandleInfo target, Class<?> maker) {
        Listener told = listener;
        Class<?> type = target.getDeclaringClass();
        int kind = target.getReferenceKind();
        return told != null
                        && type != maker
                        && type.getClassLoader() instanceof GuardedLoader
                        && type.getClassLoader() == maker.getClassLoader()
                        && (kind == MethodHandleInfo.REF_invokeStatic || kind == MethodHandleInfo.REF_newInvokeSpecial)
                ? told.referringTo(type, call)
                : call;
    }
}
