package dev.knotwork.guard.runtime;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.annotation.Annotation;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.FieldModel;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Who wrote a class, and where its objects keep their references. */
final class Layout {
    enum Author {
        JDK,
        KNOTWORK,
        LIBRARY,
        PROGRAM
    }

    /** A field, with the first letter of its descriptor. If it is vouched for, anybody may write to it and to what it holds. */
    record Slot(
            Layout owner,
            String name,
            String fullName,
            int modifiers,
            char type,
            long offset,
            boolean isVouched,
            boolean isLazy,
            boolean isCache,
            boolean isHolder) {
        boolean isReference() {
            return type == 'L' || type == '[';
        }

        /** Whether what it holds is watched. */
        boolean isFollowed() {
            return isReference() && (!isVouched || isHolder) && !Modifier.isStatic(modifiers);
        }

        long bitsIn(Object base) {
            return switch (type) {
                case 'J', 'D' -> Vm.getLong(base, offset);
                case 'I', 'F' -> Vm.getInt(base, offset);
                case 'Z', 'B' -> Vm.getByte(base, offset);
                default -> (Vm.getByte(base, offset + 1) << Byte.SIZE) | (Vm.getByte(base, offset) & 0xff);
            };
        }

        /** Whether it already holds this reference, or the number with these bits. */
        boolean holds(Object base, @Nullable Object value, long bits) {
            return isReference() ? Vm.getReference(base, offset) == value : bitsIn(base) == bits;
        }

        @Nullable
        Object valueIn(Object base) {
            return isReference() ? Vm.getReference(base, offset) : null;
        }
    }

    private static final String CACHE = "dev.knotwork.Cache";

    private static final ClassValue<Layout> ALL = new ClassValue<>() {
        @Override
        protected Layout computeValue(Class<?> type) {
            return new Layout(type);
        }
    };

    final Class<?> type;
    final Author author;
    final @Nullable StaticState program;

    /** Anybody may write to the fields that it declares, and its objects are not marked unless they are holders. */
    final boolean isOpaque;

    /** Whether it is opaque, but leads to objects that are watched. */
    private final boolean isHolder;

    /** The library whose caches its code may write to, if {@link Trust} lists it so. */
    final @Nullable String cachesOf;

    /** Whether that library builds its caches from such objects. */
    final boolean isPart;

    /** Whether each of its objects is a cache. */
    final boolean isContainer;

    final boolean hasSetter;

    private final Map<String, Slot> staticsNamed = new ConcurrentHashMap<>(2);
    private volatile @Nullable List<Slot> declared;
    private volatile Slot @Nullable [] references;
    private volatile @Nullable Boolean holdsOwnCache;
    private boolean watched;

    private Layout(Class<?> type) {
        this.type = type;
        ClassLoader loader = type.getClassLoader();
        program = GeneratedClasses.programOf(loader);
        String name = (type.isHidden() ? type.getNestHost() : type).getName();
        if (loader == null
                || loader == ClassLoader.getPlatformClassLoader()
                || type.getModule().getLayer() == ModuleLayer.boot()) {
            author = Author.JDK;
        } else if (program != null && program.isOwn.test(name)) {
            author = Author.PROGRAM;
        } else {
            author = name.startsWith("dev.knotwork.") || (program == null && isKnotworks(loader))
                    ? Author.KNOTWORK
                    : Author.LIBRARY;
        }
        isOpaque = !type.isArray() && (isUnwatched(name) || (program != null && program.vouched.contains(name)));
        isHolder = author == Author.JDK && Trust.holdsObjects(type);
        boolean isLibrary = author == Author.LIBRARY && !type.isArray();
        cachesOf = isLibrary ? Trust.keeperOf(name) : null;
        Class<?> above = type.getSuperclass();
        isContainer = isLibrary
                && (Trust.libraryOf(Trust.Kind.CONTAINER, name) != null
                        || (cachesOf != null && above != null && of(above).isContainer));
        isPart = isContainer || (isLibrary && Trust.libraryOf(Trust.Kind.PART, name) != null);
        hasSetter = isLibrary && Trust.hasSetter(name);
    }

    private static boolean isKnotworks(ClassLoader loader) {
        return loader.getClass().getName().startsWith("jdk.internal.loader.ClassLoaders");
    }

    private boolean isUnwatched(String name) {
        return switch (author) {
            case KNOTWORK -> !type.getPackageName().equals("dev.knotwork"); // A Ref is entered, for its content.
            case JDK -> name.startsWith("dev.knotwork.") || Trust.isUnwatched(type, true);
            case LIBRARY -> Trust.isUnwatched(type, false);
            case PROGRAM -> false;
        };
    }

    /** Whether its objects are parts of the caches that this other class keeps. */
    boolean isKeptBy(Layout writer) {
        return isPart && Objects.equals(cachesOf, writer.cachesOf);
    }

    /** Whether it has a static field, or else an instance field, that the program marks or lists as a cache. */
    boolean declaresOwnCache(boolean isStatic) {
        StaticState owner = program;
        return owner != null
                && declared().stream()
                        .anyMatch(field -> Modifier.isStatic(field.modifiers) == isStatic
                                && (field.isReference() || !Modifier.isFinal(field.modifiers))
                                && (author == Author.PROGRAM
                                        ? field.isVouched
                                        : owner.vouched.contains(field.fullName)
                                                || owner.vouched.contains(type.getName())));
    }

    /** Whether its objects have such a field, or are such caches themselves. */
    boolean holdsOwnCache() {
        Boolean known = holdsOwnCache;
        if (known == null) {
            Class<?> above = type.getSuperclass();
            holdsOwnCache = known = program != null
                    && !type.isArray()
                    && (declaresOwnCache(false)
                            || (above != null && program.vouched.contains(type.getName()))
                            || (above != null && of(above).holdsOwnCache()));
        }
        return known;
    }

    static Layout of(Class<?> type) {
        return ALL.get(type);
    }

    static boolean canChange(Object object) {
        Class<?> type = object.getClass();
        if (type.isArray() || type == String.class) {
            return type.isArray() && Array.getLength(object) > 0;
        }
        Layout layout = of(type);
        return !layout.isOpaque || layout.isHolder;
    }

    /** Visits what an object holds, apart from vouched fields. An array's elements come with no field. */
    static void forEachReference(Object object, BiConsumer<@Nullable Slot, Object> visitor) {
        if (object instanceof @Nullable Object[] array) {
            for (Object element : array) {
                if (element != null) {
                    visitor.accept(null, element);
                }
            }
        } else if (!object.getClass().isArray()) {
            for (Slot field : of(object.getClass()).references()) {
                Object value = field.valueIn(object);
                if (value != null) {
                    visitor.accept(field, value);
                }
            }
        }
    }

    void forEachStatic(BiConsumer<Slot, Object> visitor) {
        for (Slot field : declared()) {
            Object value = Modifier.isStatic(field.modifiers) && !field.isVouched ? field.valueIn(type) : null;
            if (value != null) {
                visitor.accept(field, value);
            }
        }
    }

    /** Turns on the checks of this class's fields. It must come before any of its objects is marked. */
    void watch() {
        if (!watched) {
            for (Class<?> above = type; above != null; above = above.getSuperclass()) {
                Barrier.watch(above);
            }
            watched = true;
        }
    }

    private Slot[] references() {
        Slot[] known = references;
        if (known == null) {
            List<Slot> found = new ArrayList<>();
            for (Class<?> above = type; above != null; above = above.getSuperclass()) {
                for (Slot field : of(above).declared()) {
                    if (field.isFollowed()) {
                        found.add(field);
                    }
                }
            }
            known = found.toArray(new Slot[0]);
            references = known;
        }
        return known;
    }

    /** The field of this class, or of one above it, that an instruction names, as in {@code java.util.HashMap.size}. */
    @Nullable
    Slot fieldNamed(String reference) {
        Class<?> named = type;
        for (Class<?> above = type; above != null; above = above.getSuperclass()) {
            if (reference.lastIndexOf('.') == above.getName().length() && reference.startsWith(above.getName())) {
                named = above; // A subclass may have a field of the same name.
            }
        }
        for (Class<?> above = named; above != null; above = above.getSuperclass()) {
            for (Slot field : of(above).declared()) {
                int dot = reference.length() - field.name.length() - 1;
                if (dot > 0 && reference.charAt(dot) == '.' && reference.endsWith(field.name)) {
                    return field;
                }
            }
        }
        return null;
    }

    /** The static field that an instruction in this class names, or null if the instruction is about to fail. */
    @Nullable
    Slot staticNamed(String reference) {
        Slot field = staticsNamed.get(reference);
        if (field == null) {
            try {
                String owner = reference.substring(0, reference.lastIndexOf('.'));
                field = (type.isHidden() && type.getName().startsWith(owner + "/")
                                ? this
                                : of(Class.forName(owner, false, type.getClassLoader())))
                        .fieldNamed(reference);
            } catch (ClassNotFoundException missing) {
                return null;
            }
            if (field != null) {
                staticsNamed.put(reference, field);
            }
        }
        return field;
    }

    @Nullable
    Slot staticAt(long offset) {
        for (Slot field : declared()) {
            if (field.offset == offset && Modifier.isStatic(field.modifiers)) {
                return field;
            }
        }
        return null;
    }

    List<Slot> declared() {
        List<Slot> known = declared;
        if (known == null) {
            known = new ArrayList<>();
            try {
                for (Field field : type.getDeclaredFields()) {
                    known.add(slot(
                            field.getName(),
                            field.getModifiers(),
                            field.getType().descriptorString().charAt(0),
                            isAnnotated(field)));
                }
            } catch (LinkageError typeOfAFieldIsMissing) {
                known = declaredInClassFile();
            }
            declared = known;
        }
        return known;
    }

    private boolean isAnnotated(Field field) {
        if (author == Author.PROGRAM) {
            for (Annotation annotation : field.getDeclaredAnnotations()) {
                if (annotation.annotationType().getName().equals(CACHE)) {
                    return true;
                }
            }
        }
        return false;
    }

    /** Reflection fails on a class with a field whose type is in an optional dependency. */
    private List<Slot> declaredInClassFile() {
        try (InputStream in = type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
            List<Slot> fields = new ArrayList<>();
            for (FieldModel field : ClassFile.of()
                    .parse(Objects.requireNonNull(in, type.getName()).readAllBytes())
                    .fields()) {
                boolean isAnnotated = field.findAttribute(Attributes.runtimeVisibleAnnotations()).stream()
                        .flatMap(attribute -> attribute.annotations().stream())
                        .anyMatch(
                                annotation -> annotation.className().equalsString("L" + CACHE.replace('.', '/') + ";"));
                fields.add(slot(
                        field.fieldName().stringValue(),
                        field.flags().flagsMask(),
                        field.fieldType().charAt(0),
                        isAnnotated));
            }
            return fields;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Slot slot(String name, int modifiers, char descriptor, boolean isAnnotated) {
        boolean isOthers = author != Author.PROGRAM;
        String fullName = type.getName() + "." + name;
        String listedName = type.isHidden() ? type.getNestHost().getName() + "$$Lambda." + name : fullName;
        boolean isVouched = isAnnotated
                || isOpaque
                || (program != null && program.vouched.contains(fullName))
                || (isOthers && Trust.has(Trust.Kind.UNWATCHED, fullName));
        return new Slot(
                this,
                name,
                fullName,
                modifiers,
                descriptor,
                Vm.objectFieldOffset(type, name),
                isVouched,
                isOthers && Trust.isLazy(fullName),
                isOthers && Trust.has(Trust.Kind.CACHE, listedName),
                isHolder && Trust.isHolder(type, name));
    }
}
