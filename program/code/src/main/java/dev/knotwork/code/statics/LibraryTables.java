package dev.knotwork.code.statics;

import static java.lang.constant.ConstantDescs.INIT_NAME;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.guard.runtime.TrustedTypes;
import dev.knotwork.values.form.Inspection;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.invoke.MethodHandle;
import java.lang.ref.Reference;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The objects that a listed library has made and keeps in a client, such as Jackson's serializers. A worker's tables are
 * empty, so these cannot be compared. This finds one that the authors' code may have changed. Any thread may use it.
 */
final class LibraryTables {
    /** @param tables its fields that are listed as caches */
    private record Shape(List<MethodHandle> tables, List<MethodHandle> all) {}

    private final Catalog catalog;
    private final Exempt exempt;
    private final Map<Class<?>, Shape> shapes = new ConcurrentHashMap<>();
    private final Map<Class<?>, Optional<String>> changes = new ConcurrentHashMap<>();

    LibraryTables(Catalog catalog, Exempt exempt) {
        this.catalog = catalog;
        this.exempt = exempt;
    }

    /** Words for such a change behind some objects, which are themselves compared. Null if there is none. */
    @Nullable
    String changeBehind(Set<Object> compared) {
        Deque<Object> open = new ArrayDeque<>();
        for (Object holder : compared) {
            if (!Contents.isJdk(holder.getClass()) && isLibrarysAlone(holder)) {
                read(holder, shapeOf(holder.getClass()).tables, open);
            }
        }
        return changeAmong(open, compared::contains);
    }

    /** The same for a table that is a static field's value. */
    @Nullable
    String changeIn(@Nullable Object table) {
        return changeAmong(new ArrayDeque<>(Stream.ofNullable(table).toList()), _ -> false);
    }

    private @Nullable String changeAmong(Deque<Object> open, Predicate<Object> isCompared) {
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        for (Object object = open.poll(); object != null; object = open.poll()) {
            if (isCompared.test(object) || object instanceof Enum || !seen.add(object)) {
                continue;
            }
            Optional<String> change = changes.computeIfAbsent(object.getClass(), this::changeTo);
            if (change.isPresent()) {
                return change.get();
            }
            switch (object) {
                case @Nullable Object[] array ->
                    Stream.of(array).filter(Objects::nonNull).forEach(open::add);
                case Reference<?> reference ->
                    Stream.ofNullable(reference.get()).forEach(open::add);
                default -> read(object, shapeOf(object.getClass()).all, open);
            }
        }
        return null;
    }

    /** What the program itself has a library keep is compared. */
    private static boolean isLibrarysAlone(Object holder) {
        return !Memos.isOne(holder) && !KeyedCaches.isOne(holder);
    }

    private static void read(Object holder, List<MethodHandle> fields, Deque<Object> open) {
        try {
            for (MethodHandle field : fields) {
                Object value = (Object) field.invokeExact(holder);
                if (value != null) {
                    open.add(value);
                }
            }
        } catch (Throwable e) {
            throw new Contents.Unreadable(holder.getClass(), e);
        }
    }

    private Shape shapeOf(Class<?> type) {
        return shapes.computeIfAbsent(type, _ -> {
            Shape shape = new Shape(new ArrayList<>(), new ArrayList<>());
            boolean isWatched = !exempt.covers(type) && !TrustedTypes.isUnwatched(type, Contents.isJdk(type));
            for (Class<?> owner = type; isWatched && isEntered(owner); owner = owner.getSuperclass()) {
                for (Field field : Contents.declaredBy(owner)) {
                    boolean isTable = TrustedTypes.isCache(owner.getName() + "." + field.getName());
                    if (!field.getType().isPrimitive() && (isTable || !exempt.covers(field, Scrutiny.UNWATCHED))) {
                        shape.all.add(Inspection.getter(field));
                        if (isTable) {
                            shape.tables.add(shape.all.getLast());
                        }
                    }
                }
            }
            return shape;
        });
    }

    /** Of the JDK's objects, only its containers lead on. */
    private static boolean isEntered(Class<?> type) {
        return !Contents.isJdk(type) || type.getPackageName().matches("java\\.util(\\.concurrent(\\.atomic)?)?");
    }

    /** A method of the authors' that can change such an object from outside. */
    private Optional<String> changeTo(Class<?> type) {
        String name = type.getName().replace('.', '/');
        if (!catalog.classes.isBundled(name)) {
            return Optional.empty();
        }
        Set<String> owners = catalog.classes.ancestors(name);
        return catalog.authored.stream()
                .sorted()
                .flatMap(author -> catalog.classes.methods(author).stream())
                .filter(method -> isOutside(Symbol.of(method), owners))
                .filter(method -> changes(method, name, owners, new HashSet<>()))
                .findFirst()
                .map(method -> type.getName() + ", which " + Symbol.of(method).label() + " may have changed");
    }

    /** The class's own methods count where they are called. A related class's constructor sets up another object. */
    private boolean isOutside(Symbol method, Set<String> owners) {
        if (owners.contains(method.owner())) {
            return method.name().equals("main");
        }
        return !method.name().equals(INIT_NAME)
                || catalog.classes.ancestors(method.owner()).stream()
                        .noneMatch(above -> catalog.classes.isBundled(above) && owners.contains(above));
    }

    private boolean changes(MethodModel method, String type, Set<String> owners, Set<Symbol> seen) {
        return method.code().stream()
                .flatMap(CodeModel::elementStream)
                .anyMatch(step -> changes(step, type, owners, seen));
    }

    /**
     * It assigns a field, takes an array or a container from one of the program's own, or calls a method that does. Of a
     * library's methods only setters are followed, since the rest are also how it is used and sets itself up.
     */
    private boolean changes(CodeElement step, String type, Set<String> owners, Set<Symbol> seen) {
        if (step instanceof FieldInstruction access
                && owners.contains(access.owner().asInternalName())) {
            Symbol field = Symbol.of(access.field());
            boolean givesPart = access.opcode() == Opcode.GETFIELD
                    && catalog.isOwn(field.owner())
                    && field.descriptor().matches("\\[.*|Ljava/(util|text)/.*|Ljava/lang/StringBu.*");
            return (givesPart || access.opcode() == Opcode.PUTFIELD) && !exempt.covers(field, Scrutiny.UNWATCHED);
        }
        return callsIn(step).anyMatch(call -> {
            MethodModel target = owners.contains(call.owner()) && !call.name().equals(INIT_NAME)
                    ? catalog.classes.resolve(new Symbol(type, call.name(), call.descriptor()))
                    : null;
            if (target == null || call.owner().equals("java/lang/Object") || !seen.add(call)) {
                return false;
            }
            return (catalog.classes.isBundled(call.owner()) && !catalog.isOwn(call.owner()))
                    ? call.name().matches("(set|assign|add|remove)[A-Z].*")
                            && (call.descriptor().endsWith("V") || changes(target, type, owners, seen))
                    : catalog.isOwn(Symbol.of(target).owner()) && changes(target, type, owners, seen);
        });
    }

    private static Stream<Symbol> callsIn(CodeElement step) {
        return switch (step) {
            case InvokeInstruction call -> Stream.of(Symbol.of(call.method()));
            case InvokeDynamicInstruction lambda ->
                lambda.invokedynamic().bootstrap().arguments().stream()
                        .filter(MethodHandleEntry.class::isInstance)
                        .map(handle -> Symbol.of(((MethodHandleEntry) handle).reference()));
            default -> Stream.empty();
        };
    }
}
