package dev.knotwork.code.load;

import dev.knotwork.code.library.Classes;
import dev.knotwork.code.library.Domain;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.statics.StaticChecks;
import java.lang.StackWalker.StackFrame;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.attribute.SignatureAttribute;
import java.lang.reflect.Executable;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * What the libraries' reflection has found of a program's own classes in this process. A library may keep that in a cache,
 * and give it to another function without looking again.
 */
final class LibraryReflection {
    private static final StackWalker STACK = StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

    /** A class that the program itself reads this often is taken to be read by a library, to spare the walks of the stack. */
    private static final int MOST_WALKS = 100_000;

    private final Catalog catalog;
    private final Map<String, Integer> walks = new ConcurrentHashMap<>();

    /** For each class that was read, whether only its outline was. */
    private final Map<String, Boolean> read = new ConcurrentHashMap<>();

    /** From each class to those around or inside it that a library has gone on to. */
    private final Map<String, Set<String>> steps = new ConcurrentHashMap<>();

    /** The owner of each nested generic class, if a library has asked for it. */
    private final Map<String, String> owners = new ConcurrentHashMap<>();

    /** Any function could bring one of these names. */
    private final Set<String> keptByName = ConcurrentHashMap.newKeySet();

    private final AtomicInteger changes = new AtomicInteger();

    LibraryReflection(Catalog catalog) {
        this.catalog = catalog;
    }

    /** It grows whenever {@link #foundFrom} may have. */
    int changes() {
        return changes.get();
    }

    /** Anybody is about to read a class. */
    void reading(Class<?> type, boolean onlyOutline) {
        String name = nameOf(type);
        Boolean wasOutline = read.get(name);
        if ((wasOutline == null || (wasOutline && !onlyOutline))
                && (walks.merge(name, 1, Integer::sum) > MOST_WALKS || isAskedByLibrary())) {
            noteRead(type, onlyOutline);
        }
    }

    private void noteRead(Class<?> type, boolean onlyOutline) {
        read.merge(nameOf(type), onlyOutline, Boolean::logicalAnd);
        changes.incrementAndGet();
    }

    /** @param found what a method of {@code Class} has returned */
    void noteStep(Class<?> from, @Nullable Object found) {
        switch (found) {
            case Object[] all -> {
                for (Object each : all) {
                    noteStep(from, each);
                }
            }
            case Executable enclosing -> noteStep(from, enclosing.getDeclaringClass());
            case Class<?> to
            when to != from && !steps.getOrDefault(nameOf(from), Set.of()).contains(nameOf(to)) -> {
                if (!isOnlyProbed() && isAskedByLibrary()) {
                    steps.computeIfAbsent(nameOf(from), _ -> ConcurrentHashMap.newKeySet())
                            .add(nameOf(to));
                    changes.incrementAndGet();
                }
            }
            case null, default -> {}
        }
    }

    /** Libraries ask every generic type for its owner, so only a read of that class itself counts, and not what it leads to. */
    void noteOwner(Class<?> nested) {
        String name = nameOf(nested);
        int end = name.lastIndexOf('$');
        if (end > 0 && !owners.containsKey(name) && isAskedByLibrary()) {
            owners.put(name, name.substring(0, end));
            changes.incrementAndGet();
        }
    }

    /** A mapper keeps a class in order to make its objects, which runs checked code unless they are an enum's. */
    void noteLoading(Class<?> type) {
        String name = nameOf(type);
        if (catalog.isOwn(name) && !keptByName.contains(name) && (type.isEnum() || mayBeFillingCache())) {
            keptByName.add(name);
            noteRead(type, false);
        }
    }

    /** The other classes that a library has read by way of these or of a name, and whether it read only their outlines. */
    Map<String, Boolean> foundFrom(Set<String> given) {
        Deque<String> open = new ArrayDeque<>(keptByName);
        steps.forEach((from, to) -> open.addAll(given.contains(from) ? to : Set.of()));
        Set<String> seen = new HashSet<>();
        Map<String, Boolean> found = new HashMap<>();
        owners.forEach((nested, owner) -> {
            if (given.contains(nested) && !given.contains(owner)) {
                open.addAll(steps.getOrDefault(owner, Set.of()));
                Boolean onlyOutline = read.get(owner);
                if (onlyOutline != null) {
                    found.put(owner, onlyOutline);
                }
            }
        });
        for (String name = open.poll(); name != null; name = open.poll()) {
            if (!given.contains(name) && seen.add(name)) {
                open.addAll(steps.getOrDefault(name, Set.of()));
                open.addAll(catalog.classes.ancestors(name));
                Boolean onlyOutline = read.get(name);
                if (onlyOutline != null) {
                    found.put(name, onlyOutline);
                    open.addAll(typesOfFields(name));
                }
            }
        }
        return found;
    }

    private List<String> typesOfFields(String name) {
        return Objects.requireNonNull(catalog.classes.model(name)).fields().stream()
                .map(field -> field.findAttribute(Attributes.signature())
                        .map(SignatureAttribute::signature)
                        .orElse(field.fieldType()))
                .flatMap(type -> Classes.namedIn(type.stringValue()).stream())
                .toList();
    }

    /** Whether the nearest caller outside the JDK is a library. The barrier lies in a module of the JDK, and asks for itself. */
    boolean isAskedByLibrary() {
        return STACK.walk(frames -> frames.<Class<?>>map(StackFrame::getDeclaringClass)
                                .dropWhile(caller -> !caller.getName().startsWith("java.lang.")
                                        && !caller.getName().startsWith("sun.reflect.generics."))
                                .filter(caller -> !caller.getModule().isNamed()
                                        || caller.getName().startsWith("dev.knotwork."))
                                .findFirst())
                        .filter(this::isLibrary)
                        .isPresent()
                && CodeCheck.canChangeAnswer();
    }

    /** The JDK looks around a class to name it and to check access, and Jackson to see whether it is local. */
    private static boolean isOnlyProbed() {
        return STACK.walk(frames -> frames.map(StackFrame::getClassName)
                .dropWhile(caller -> !caller.equals("java.lang.Class"))
                .skip(1)
                .limit(1)
                .anyMatch(caller -> caller.startsWith("java.lang.")
                        || caller.startsWith("sun.")
                        || caller.equals("com.fasterxml.jackson.databind.util.ClassUtil")));
    }

    /** The barrier lets a library keep nothing anywhere else, unless the program marks a field as a cache. */
    private boolean mayBeFillingCache() {
        List<StackFrame> inLibraries =
                STACK.walk(frames -> frames.takeWhile(frame -> !catalog.isOwn(nameOf(frame.getDeclaringClass())))
                        .toList());
        return inLibraries.stream()
                .anyMatch(frame -> frame.getDeclaringClass() == ClassValue.class
                        || isKeyedCache(nameOf(frame.getDeclaringClass()))
                        || (isLibrary(frame.getDeclaringClass())
                                && (frame.getMethodName().equals("<clinit>")
                                        || hasCache(nameOf(frame.getDeclaringClass())))));
    }

    private boolean hasCache(String library) {
        ClassModel model = Objects.requireNonNull(catalog.classes.model(library));
        return model.fields().stream()
                        .anyMatch(field -> isKeyedCache(field.fieldType().stringValue()))
                || catalog.classes.listedIn(StaticChecks.VOUCHED).stream()
                        .anyMatch(field -> field.replace('.', '/').startsWith(Domain.of(library) + "/"));
    }

    private static boolean isKeyedCache(String type) {
        return type.contains("com/google/common/cache/") || type.contains("com/github/benmanes/caffeine/");
    }

    private boolean isLibrary(Class<?> type) {
        return type.getClassLoader() instanceof ProgramLoader
                && catalog.classes.isBundled(nameOf(type))
                && !catalog.isOwn(nameOf(type));
    }

    static String nameOf(Class<?> type) {
        return type.getName().replace('.', '/');
    }
}
