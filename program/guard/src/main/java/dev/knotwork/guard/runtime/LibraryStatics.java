package dev.knotwork.guard.runtime;

import java.io.PrintStream;
import java.lang.invoke.MethodHandles;
import java.lang.ref.PhantomReference;
import java.lang.ref.Reference;
import java.lang.reflect.Member;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;
import org.jspecify.annotations.Nullable;

/**
 * Searches all that the static fields of one loader's libraries lead to, for anything of the program that has used them.
 *
 * <p>The barrier lets nobody write there but their own initializers, and the caches that {@link Trust} lists, whose entries
 * follow from their keys. So what holds no class or object of the program would be the same after any other. Unlike a
 * marking, this enters loggers, working space and weak references.
 */
public final class LibraryStatics {
    /** The search needs memory for each object. */
    private static final int MOST_OBJECTS = 2_000_000;

    private final ClassLoader libraries;
    private final Set<Object> seen = Initializer.identitySet();
    private final ArrayDeque<Object> open = new ArrayDeque<>();
    private @Nullable String found;

    private LibraryStatics(ClassLoader libraries) {
        this.libraries = libraries;
    }

    /**
     * What keeps them from serving another program, in words.
     *
     * @param classes all that their loader has defined
     */
    public static Optional<String> tieIn(StaticState program, ClassLoader libraries, Collection<Class<?>> classes) {
        if (!program.refusedClasses.isEmpty()) {
            return Optional.of("an initializer was refused");
        }
        LibraryStatics search = new LibraryStatics(libraries);
        for (Class<?> type : classes) {
            if (Initializers.hasFinished(type)) {
                search.addFields(type, type, true);
                while (search.found == null && !search.open.isEmpty()) {
                    search.enter(search.open.removeLast());
                }
                if (search.found != null) {
                    return Optional.of(type.getName() + " keeps " + search.found);
                }
            }
        }
        // The program chooses the loaders of such a cache.
        program.ledgers.forEach((cache, _) -> {
            if (search.seen.contains(cache)) {
                search.found = "a library's static " + cache.getClass().getName() + " has been used";
            }
        });
        return Optional.ofNullable(search.found);
    }

    private void add(@Nullable Object object) {
        if (object == null || object instanceof String || found != null || !seen.add(object)) {
            return;
        }
        if (seen.size() > MOST_OBJECTS) {
            found = "too many objects to search";
            return;
        }
        switch (object) {
            case Class<?> type -> require(isLasting(type.getClassLoader()), type);
            case ClassLoader loader -> require(isLasting(loader), loader.getClass());
            case Thread thread -> require(false, thread.getClass());
            // Reflection hides the fields of these three.
            case Module module -> add(module.getClassLoader());
            case Member member when isJdks(member) -> add(member.getDeclaringClass());
            case MethodHandles.Lookup lookup -> add(lookup.lookupClass());
            default -> {
                if (!leadsToWholeJvm(object)) {
                    require(isJdks(object) || object.getClass().getClassLoader() == libraries, object.getClass());
                    open.add(object);
                }
            }
        }
    }

    private void require(boolean isSound, Class<?> type) {
        if (!isSound) {
            found = "a reference to " + type.getTypeName();
        }
    }

    private boolean isLasting(@Nullable ClassLoader loader) {
        return loader == null || loader == libraries || loader == ClassLoader.getPlatformClassLoader();
    }

    private static boolean isJdks(Object object) {
        return Layout.of(object.getClass()).author == Layout.Author.JDK;
    }

    /** All programs share these already. */
    private static boolean leadsToWholeJvm(Object object) {
        return (object instanceof PrintStream && (object == System.out || object == System.err))
                || (object instanceof ForkJoinPool && object == ForkJoinPool.commonPool())
                || object instanceof ThreadGroup
                || (object instanceof PhantomReference && isJdks(object))
                || object.getClass().getName().equals("java.util.logging.Logger");
    }

    private void enter(Object object) {
        if (object instanceof @Nullable Object[] array) {
            for (Object element : array) {
                add(element);
            }
            return;
        }
        // The collector links references to each other through their other fields.
        for (Class<?> type = object.getClass(); type != null && type != Reference.class; type = type.getSuperclass()) {
            addFields(type, object, false);
        }
        if (object instanceof Reference<?>) {
            Layout.Slot referent = Layout.of(Reference.class).fieldNamed("java.lang.ref.Reference.referent");
            add(referent == null ? null : referent.valueIn(object));
        }
    }

    private void addFields(Class<?> type, Object base, boolean statics) {
        for (Layout.Slot field : Layout.of(type).declared()) {
            if (Modifier.isStatic(field.modifiers()) == statics) {
                add(field.valueIn(base));
            }
        }
    }
}
