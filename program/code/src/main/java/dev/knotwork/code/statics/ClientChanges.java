package dev.knotwork.code.statics;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.ClientCalls;
import dev.knotwork.values.form.Inspection;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.Field;
import java.text.SimpleDateFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import java.util.concurrent.atomic.AtomicReferenceFieldUpdater;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * What a client can change in the JDK's objects beyond their {@link JdkContents}. Those are in the keys of first answers, and so
 * stay as they are. This is only compared with a worker's. Any thread may use it.
 */
final class ClientChanges {
    private final Catalog catalog;
    private final ClientCalls calls;
    private final Map<String, Boolean> verdicts = new ConcurrentHashMap<>();

    ClientChanges(Catalog catalog) {
        this.catalog = catalog;
        this.calls = new ClientCalls(catalog);
    }

    /** Null if there is nothing more to tell. */
    @Nullable
    Object detailOf(Object object) throws Throwable {
        return switch (object) {
            case MethodHandle _
            when object.getClass().getName().matches(".*(Bound|Simple)MethodHandle.*") -> wiringOf(object);
            case AtomicIntegerFieldUpdater<?> _, AtomicLongFieldUpdater<?> _, AtomicReferenceFieldUpdater<?, ?> _ ->
                updatedBy(object);
            case SimpleDateFormat format
            when format.toPattern().matches("[^y]*yy?[^y]*") && makesCall("set2DigitYearStart") ->
                format.get2DigitYearStart();
            default -> null;
        };
    }

    /** For each step of a handle, which arguments and earlier steps it takes. */
    private static String wiringOf(Object handle) throws Throwable {
        List<Object> steps = Arrays.asList((Object[]) fieldOf(fieldOf(handle, "form"), "names"));
        List<Integer> taken = new ArrayList<>();
        for (Object step : steps) {
            if (JdkContents.fieldsOf(step, Pattern.compile("arguments")).getFirst() instanceof Object[] arguments) {
                Stream.of(arguments).forEach(argument -> taken.add(steps.indexOf(argument)));
            }
        }
        return taken + " " + fieldOf(fieldOf(handle, "form"), "result");
    }

    /** Its offset depends on the JVM's flags, so it goes by the field's name. */
    private static String updatedBy(Object updater) throws Throwable {
        long offset = (Long) fieldOf(updater, "offset");
        return Contents.declaredBy((Class<?>) fieldOf(updater, "tclass")).stream()
                .filter(field -> Inspection.offsetOf(field) == offset)
                .map(Field::getName)
                .findFirst()
                .orElseThrow();
    }

    private static Object fieldOf(Object object, String name) throws Throwable {
        return Objects.requireNonNull(
                JdkContents.fieldsOf(object, Pattern.compile(name)).getFirst());
    }

    /** Throws if the client has had a value that it could change. A worker cannot be told for which classes. */
    void checkValuesOf(ClassValue<?> holder, ClassLoader loader) throws Throwable {
        Class<?> type = holder.getClass();
        if (!catalog.authored.contains(type.getName().replace('.', '/'))
                || Stream.of(type.getDeclaredMethods())
                        .anyMatch(
                                method -> method.getName().equals("computeValue") && isFixed(method.getReturnType()))) {
            return;
        }
        MethodHandle valuesOf = Inspection.getter(Class.class.getDeclaredField("classValueMap"));
        Object identity = fieldOf(holder, "identity");
        for (Symbol named : catalog.kept("classes that the authors name", this::namedClasses)) {
            Class<?> key = Inspection.loaded(loader, named.owner().replace('/', '.'));
            if (key != null && valuesOf.invoke(key) instanceof Map<?, ?> values && values.containsKey(identity)) {
                throw new Contents.Unreadable("ClassValue, whose values your process can change, and");
            }
        }
    }

    private List<Symbol> namedClasses() {
        return catalog.authored.stream()
                .flatMap(type -> StreamSupport.stream(
                        Objects.requireNonNull(catalog.classes.model(type))
                                .constantPool()
                                .spliterator(),
                        false))
                .flatMap(
                        entry -> entry instanceof ClassEntry named ? Stream.of(named.asInternalName()) : Stream.empty())
                .distinct()
                .map(name -> new Symbol(name, "", ""))
                .toList();
    }

    private static boolean isFixed(Class<?> type) {
        return type.isEnum()
                || type.getName()
                        .matches("java\\.(lang\\.(String|Boolean|Character|Byte|Short|Integer|Long|Float|Double|Class"
                                + "|(invoke|reflect)\\.\\w+)|(math|time)\\.\\w+)");
    }

    private boolean makesCall(String name) {
        return verdicts.computeIfAbsent(
                name,
                _ -> catalog.isKeptAsTrue(
                        "a client calls " + name,
                        () -> calls.includeAny(method -> !method.methodName().equalsString("<clinit>")
                                && catalog.facts(method)
                                        .calls()
                                        .anyMatch(call -> call.name().equals(name)))));
    }
}
