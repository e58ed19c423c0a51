package dev.knotwork.code.ahead;

import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.BaseStream;
import org.jspecify.annotations.Nullable;

/**
 * Forgets all that a call may change, when the call is not interpreted.
 *
 * <p>The JDK's collections and builders are known to change only themselves, so {@code results.put(p, v)} spoils the map
 * and leaves the position alone. Any other method may change all that its arguments reach, apart from immutable objects. A
 * lambda among the arguments is run in doubt.
 */
final class Skips {
    /** The JDK's methods that change nothing. */
    private static final Pattern QUERY = Pattern.compile(
            "get(?!And|Chars|Bytes).*|is.*|has.*|contains.*|size|length|(last)?[iI]ndexOf|equals|compare(To)?|to[A-Z].*"
                    + "|peek.*|first.*|last.*|(floor|ceiling|lower|higher).*|(sub|head|tail)(List|Map|Set|string)|stream"
                    + "|(list|spl)?[iI]terator|keySet|values|entrySet|forEach|reversed|charAt|(?!set)\\w+Value|valueOf|of.*"
                    + "|copyOf.*|asList|unmodifiable.*|entry|max|min|binarySearch|requireNonNull.*|check.*|format.*|join|clone");

    private final Pass pass;
    private final ShadowHeap heap;
    private final Invoker invoker;
    private final Set<Object> spoiledWhole = ShadowHeap.identitySet();
    private final Map<Class<?>, Set<Object>> searched = new HashMap<>();
    private final Map<Site, Boolean> queries = new HashMap<>();

    /** In {@code main}, a method of the authors has been skipped, and may have changed any of their static state. */
    private boolean staticsAreSpoiled;

    Skips(Pass pass, Invoker invoker) {
        this.pass = pass;
        this.heap = pass.heap;
        this.invoker = invoker;
    }

    /** Returns the call's result. */
    Unknown skip(Site site, @Nullable Object[] arguments) {
        staticsAreSpoiled |= site.owner.author == Shape.Author.PROGRAM && pass.mayChangeStatics();
        @Nullable Object[] references = arguments.clone();
        for (int i = 0; i < references.length; i++) {
            references[i] = site.parameters[i] == 'L' ? references[i] : null;
        }
        Unknown result = new Unknown(references);
        Object receiver = site.isStatic ? null : references[0];
        boolean isJdks = site.owner.author == Shape.Author.JDK
                && (receiver == null || receiver instanceof Unknown || isContainer(receiver) || site.isConstructor());
        boolean isQuery = site.owner.author == Shape.Author.JDK
                && queries.computeIfAbsent(site, _ -> QUERY.matcher(site.name).matches());
        for (Object argument : references) {
            Closure lambda = Closure.of(argument, heap);
            if (argument == null
                    || (lambda == null && isQuery && (isJdks || argument == receiver) && !isCallback(argument))) {
                continue;
            }
            if (lambda != null) {
                invoker.mayApply(lambda, result);
            } else if (argument == receiver && argument instanceof Unknown unknown && isJdks) {
                writeThrough(unknown, site.owner.type);
                if (!site.name.equals("next")) {
                    spoilViewed(unknown, ShadowHeap.identitySet());
                }
            } else if (argument == receiver && isJdks) {
                spoilContainer(argument, references);
            } else if (!isJdks || site.isStatic || isCallback(argument)) {
                spoilAll(argument);
            }
        }
        return site.result == 'L' ? result : Unknown.VALUE;
    }

    /** What is left of the value that a static field had. */
    @Nullable
    Object ofStatic(Shape.Field field, @Nullable Object value) {
        if (!staticsAreSpoiled
                || field.owner().author != Shape.Author.PROGRAM
                || field.name().startsWith("$")) {
            return value;
        }
        if (value != null) {
            spoilAll(value);
        }
        return Modifier.isFinal(field.modifiers()) ? value : Unknown.either(Unknown.VALUE, value);
    }

    private static boolean isContainer(Object object) {
        return object instanceof Collection
                || object instanceof Map
                || object instanceof Map.Entry
                || object instanceof Appendable
                || object instanceof Iterator
                || ShadowHeap.isLeaf(object);
    }

    /** Whether even the JDK's queries may drive it. */
    private static boolean isCallback(Object object) {
        return object instanceof Iterator
                || object instanceof BaseStream
                || Arrays.stream(object.getClass().getInterfaces())
                        .anyMatch(face -> face.getPackageName().equals("java.util.function"));
    }

    /** A view, a wrapper or an iterator passes changes on to the collection behind it. */
    private void spoilContainer(Object container, @Nullable Object[] stored) {
        if (ShadowHeap.isLeaf(container) && !heap.isMadeHere(container)) {
            return;
        }
        boolean already = heap.isSpoiled(container);
        for (Shape.Field field : Shape.of(container.getClass()).instanceFields()) {
            Object behind = field.kind() == 'L' && !already ? heap.read(container, field.offset(), 'L') : null;
            if (behind instanceof Collection || behind instanceof Map || behind instanceof Appendable) {
                heap.spoil(container);
                spoilContainer(behind, stored);
            } else if (behind instanceof Object[] || behind instanceof Unknown) {
                spoilAllOf(behind, Object[].class);
            }
        }
        heap.spoil(container, stored);
    }

    /** An unknown collection may be a view of one that it was got from. */
    private void spoilViewed(Unknown view, Set<Object> seen) {
        for (Object source : view.sources) {
            if (source instanceof Unknown inner && seen.add(inner)) {
                spoilViewed(inner, seen);
            } else if (source instanceof Collection || source instanceof Map) {
                spoilContainer(source, new Object[0]);
            }
        }
    }

    private void spoilAllOf(Object behind, Class<?> type) {
        if (behind instanceof Unknown unknown) {
            writeThrough(unknown, type);
        } else {
            heap.spoil(behind);
        }
    }

    private void spoilAll(Object root) {
        heap.walk(root, spoiledWhole, object -> {
            if (object instanceof Unknown || object instanceof Closure) {
                return true;
            }
            if (object instanceof Enum || pass.isImmutable(object)) {
                return false;
            }
            if (heap.isMadeHere(object) || canChange(Shape.of(object.getClass()))) {
                heap.spoil(object);
            }
            return true;
        });
    }

    private static boolean canChange(Shape shape) {
        return shape.type.isArray()
                || Arrays.stream(shape.instanceFields()).anyMatch(field -> !Modifier.isFinal(field.modifiers()));
    }

    /** Something of this type, which an unknown reference stands for, is changed. */
    void writeThrough(Unknown target, Class<?> type) {
        if (target != Unknown.VALUE) {
            heap.walk(target, searched.computeIfAbsent(type, _ -> ShadowHeap.identitySet()), object -> {
                if (object instanceof Unknown || object instanceof Closure) {
                    return true;
                }
                if (pass.isImmutable(object)) {
                    return false;
                }
                if (type.isInstance(object) && isContainer(object)) {
                    spoilContainer(object, new Object[0]);
                } else if (type.isInstance(object)) {
                    heap.spoil(object);
                }
                return true;
            });
        }
    }
}
