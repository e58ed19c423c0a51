package dev.knotwork.code.ahead;

import dev.knotwork.code.hooks.Hooks;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.constant.ClassDesc;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A loaded class, with its fields and methods. Each part is read when it is first needed. */
final class Shape {
    enum Author {
        JDK,
        KNOTWORK,
        LIBRARY,
        PROGRAM
    }

    record Field(Shape owner, String name, char kind, long offset, int modifiers) {
        boolean isStatic() {
            return Modifier.isStatic(modifiers);
        }
    }

    private static final ClassValue<Shape> ALL = new ClassValue<>() {
        @Override
        protected Shape computeValue(Class<?> type) {
            return new Shape(type);
        }
    };

    final Class<?> type;
    final Author author;
    final boolean isLambda;

    /** For an array, the kind of its elements and where they lie. */
    final char elementKind;

    private final long base;
    private final int scale;

    private final Map<String, Optional<Code>> declared = new ConcurrentHashMap<>();
    private final Map<String, Optional<Code>> inherited = new ConcurrentHashMap<>();
    private final Map<Object, Optional<Code>> running = new ConcurrentHashMap<>();
    private volatile @Nullable ClassModel model;
    private volatile boolean isRead;
    private volatile @Nullable List<Field> fields;
    private volatile Field @Nullable [] instanceFields;
    private volatile boolean ready;

    /** For a lambda's class, the method that it stands for. */
    volatile @Nullable Site lambdaTarget;

    private Shape(Class<?> type) {
        this.type = type;
        isLambda = type.isHidden() && type.getName().contains("$$Lambda");
        Class<?> host = isLambda ? type.getNestHost() : type;
        if (host.getClassLoader() instanceof ProgramCode program
                && !host.getName().equals(Hooks.class.getName())) {
            author = program.isAuthored(host) ? Author.PROGRAM : Author.LIBRARY;
        } else {
            boolean isJdk = host.getModule().isNamed() && !host.getName().startsWith("dev.knotwork.");
            author = isJdk || type.isArray() ? Author.JDK : Author.KNOTWORK;
        }
        elementKind = type.isArray() ? Kinds.of(type.componentType()) : 'V';
        base = type.isArray() ? JvmInternals.arrayBase(type) : 0;
        scale = type.isArray() ? JvmInternals.arrayScale(type) : 0;
    }

    static Shape of(Class<?> type) {
        return ALL.get(type);
    }

    boolean isBundled() {
        return author == Author.PROGRAM || author == Author.LIBRARY;
    }

    /** A method that is on a stack, by the JVM's own token for it. Asking the JVM for its name is dear. */
    @Nullable
    Code running(Object token, Supplier<String> selector) {
        return running.computeIfAbsent(token, _ -> Optional.ofNullable(declared(selector.get())))
                .orElse(null);
    }

    long offsetOf(int index) {
        return base + (long) scale * index;
    }

    /** A class that this one names. It is loaded but not initialized. */
    Class<?> resolve(ClassDesc named) {
        String descriptor = named.descriptorString();
        String name = named.isClassOrInterface() ? descriptor.substring(1, descriptor.length() - 1) : "[" + descriptor;
        try {
            Class<?> found = Class.forName(name.replace('/', '.'), false, type.getClassLoader());
            return named.isClassOrInterface() ? found : found.componentType();
        } catch (ClassNotFoundException | LinkageError _) {
            throw Halt.UNSUPPORTED;
        }
    }

    /** Whether its code may be used. A program's initializer is left for the program to set off, in its own order. */
    boolean isReady() {
        if (!ready) {
            ready = JvmInternals.isInitialized(type) || (isQuiet() && initialize());
        }
        return ready;
    }

    private boolean isQuiet() {
        return !isBundled()
                || JvmInternals.isInitialized(type)
                || (declared("<clinit>()V") == null && supertypes().stream().allMatch(Shape::isQuiet));
    }

    private boolean initialize() {
        try {
            Class.forName(type.getName(), true, type.getClassLoader());
            return true;
        } catch (ClassNotFoundException | LinkageError _) {
            return false;
        }
    }

    private List<Shape> supertypes() {
        List<Shape> above = new ArrayList<>();
        Arrays.stream(type.getInterfaces()).forEach(face -> above.add(of(face)));
        if (type.getSuperclass() != null) {
            above.add(of(type.getSuperclass()));
        }
        return above;
    }

    Optional<ClassModel> model() {
        if (!isRead) {
            byte[] bytes = bytes();
            model = bytes == null ? null : parse(bytes);
            isRead = true;
        }
        return Optional.ofNullable(model);
    }

    /** The JDK fills a class's table of bootstrap methods on first use, and another thread could see half of it. */
    private static ClassModel parse(byte[] bytes) {
        ClassModel parsed = ClassFile.of().parse(bytes);
        if (parsed.constantPool().bootstrapMethodCount() > 0) {
            var _ = parsed.constantPool().bootstrapMethodEntry(0);
        }
        return parsed;
    }

    private byte @Nullable [] bytes() {
        if (type.isArray() || type.isHidden()) {
            return null;
        }
        if (type.getClassLoader() instanceof ProgramCode program) {
            return program.definedBytes(type);
        }
        try (InputStream in = type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class")) {
            return in == null ? null : in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** @param selector a method's name and descriptor */
    @Nullable
    Code declared(String selector) {
        Optional<Code> known = declared.get(selector);
        if (known == null) {
            known = Optional.empty();
            for (MethodModel method : model().map(ClassModel::methods).orElse(List.of())) {
                String name = method.methodName().stringValue();
                if (selector.startsWith(name) && method.methodType().equalsString(selector.substring(name.length()))) {
                    known = Optional.of(new Code(this, method));
                }
            }
            // Threads must agree on one, since its lock is what guards the reading of its instructions.
            known = Objects.requireNonNullElse(declared.putIfAbsent(selector, known), known);
        }
        return known.orElse(null);
    }

    /** The method that an object of this class would run, which may be abstract. */
    @Nullable
    Code find(String selector) {
        Optional<Code> known = inherited.get(selector);
        if (known == null) {
            known = Optional.ofNullable(search(selector));
            inherited.put(selector, known);
        }
        return known.orElse(null);
    }

    private @Nullable Code search(String selector) {
        Set<Class<?>> faces = new LinkedHashSet<>();
        for (Class<?> above = type; above != null; above = above.getSuperclass()) {
            Shape shape = of(above);
            Code code = shape.declared(selector);
            if (code != null || (shape.model().isEmpty() && !shape.isLambda && !above.isArray())) {
                return code;
            }
            addInterfaces(above, faces);
        }
        Code best = null;
        for (Class<?> face : faces) {
            Code code = of(face).declared(selector);
            if (code != null && !code.isStatic && (best == null || best.owner.type.isAssignableFrom(face))) {
                best = code;
            }
        }
        return best == null && type.isInterface() ? of(Object.class).declared(selector) : best;
    }

    private static void addInterfaces(Class<?> type, Set<Class<?>> found) {
        for (Class<?> face : type.getInterfaces()) {
            if (found.add(face)) {
                addInterfaces(face, found);
            }
        }
    }

    @Nullable
    Field field(String name) {
        for (Field field : fields()) {
            if (field.name.equals(name)) {
                return field;
            }
        }
        for (Shape above : supertypes()) {
            Field field = above.field(name);
            if (field != null) {
                return field;
            }
        }
        return null;
    }

    /** Its own and those that it inherits. */
    Field[] instanceFields() {
        Field[] known = instanceFields;
        if (known == null) {
            List<Field> found = new ArrayList<>();
            for (Class<?> above = type; above != null; above = above.getSuperclass()) {
                of(above).fields().stream().filter(field -> !field.isStatic()).forEach(found::add);
            }
            instanceFields = known = found.toArray(Field[]::new);
        }
        return known;
    }

    private List<Field> fields() {
        List<Field> known = fields;
        if (known == null) {
            fields = known = model().isPresent()
                    ? model().orElseThrow().fields().stream()
                            .map(field -> field(
                                    field.fieldName().stringValue(),
                                    Kinds.of(field.fieldTypeSymbol()),
                                    field.flags().flagsMask()))
                            .toList()
                    : Arrays.stream(type.getDeclaredFields())
                            .map(field -> field(field.getName(), Kinds.of(field.getType()), field.getModifiers()))
                            .toList();
        }
        return known;
    }

    private Field field(String name, char kind, int modifiers) {
        return new Field(this, name, kind, JvmInternals.offsetOf(type, name), modifiers);
    }
}
