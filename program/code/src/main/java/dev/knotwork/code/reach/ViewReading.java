package dev.knotwork.code.reach;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.objectweb.asm.Type;

/** Tells whether going through a collection has no effect, so that it may be done early, and twice. Any thread may use it. */
public final class ViewReading {
    /** The JDK's classes that can have any collection behind them, and do not show which. */
    private static final Pattern WRAPPER = Pattern.compile(
            "java/util/(Collections\\$(Unmodifiable|Synchronized|Checked|\\w*SetFromMap|AsLIFO)|Abstract|ReverseOrder|Sequenced).*");

    private static final Pattern READERS = Pattern.compile("get|size|iterator|listIterator|entrySet|keySet|values");

    private final Catalog catalog;

    /** By the classes of a collection and of what it views. */
    private final Map<Set<Class<?>>, Boolean> known = new ConcurrentHashMap<>();

    public ViewReading(Catalog catalog) {
        this.catalog = catalog;
    }

    public boolean hasNoEffect(Iterable<?> items) {
        return known.computeIfAbsent(classesBehind(items), types -> {
            QuietCode code = new QuietCode(catalog);
            types.forEach(type -> add(type, code));
            return code.isQuiet();
        });
    }

    private void add(Class<?> type, QuietCode code) {
        String name = Type.getInternalName(type);
        if (type.isHidden()) {
            Stream.of(type.getInterfaces()).map(Type::getInternalName).forEach(code::addLambdas);
        } else if (WRAPPER.matcher(name).matches()) {
            Stream.of("java/util/Collection", "java/util/Map")
                    .flatMap(kind -> catalog.subtypes(kind).stream())
                    .filter(catalog::isOwn)
                    .forEach(own -> addReaders(own, code));
        } else if (isContainer(type)) {
            addReaders(name, code);
        } else {
            code.callbacksOf(name).forEach(code::add);
        }
    }

    private static void addReaders(String type, QuietCode code) {
        for (Symbol method : code.callbacksOf(type)) {
            if (READERS.matcher(method.name()).matches()) {
                code.add(method);
            }
        }
    }

    /** A large library's own code is taken only to read. The collections and functions that it was given are not. */
    private Set<Class<?>> classesBehind(Object items) {
        Set<Class<?>> types = new HashSet<>();
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        Queue<Object> open = new ArrayDeque<>(List.of(items));
        while (!open.isEmpty()) {
            Object next = open.remove();
            types.add(next.getClass());
            for (Class<?> type = next.getClass();
                    !type.isHidden() && catalog.isOpaque(Type.getInternalName(type));
                    type = type.getSuperclass()) {
                for (Field field : type.getDeclaredFields()) {
                    if (!Modifier.isStatic(field.getModifiers())
                            && (field.getType().isInterface() || isContainer(field.getType()))
                            && field.trySetAccessible()) {
                        Stream.ofNullable(RawObjects.get(field, next))
                                .filter(seen::add)
                                .forEach(open::add);
                    }
                }
            }
        }
        return types;
    }

    private static boolean isContainer(Class<?> type) {
        return Collection.class.isAssignableFrom(type) || Map.class.isAssignableFrom(type);
    }
}
