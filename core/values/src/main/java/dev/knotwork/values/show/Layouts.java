package dev.knotwork.values.show;

import dev.knotwork.Codec;
import dev.knotwork.Ref;
import dev.knotwork.values.form.Codecs;
import dev.knotwork.values.form.Form;
import dev.knotwork.values.form.Forms;
import dev.knotwork.values.form.Member;
import dev.knotwork.values.form.SimpleForm;
import dev.knotwork.values.form.Values;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Describes how classes are encoded. An encoding does not say that of a declared class, since a function's identity
 * does. So whoever keeps one across an edit must keep these too.
 */
public final class Layouts {
    private Layouts() {}

    /**
     * By name, those of the program's classes that have an object among these values.
     *
     * @param opensRefs whether to fetch the content of {@code Ref}s, and look there too
     */
    public static SortedMap<String, String> in(Values values, @Nullable Object[] roots, boolean opensRefs) {
        Codecs codecs = new Codecs(values.forms.loader);
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        Set<Class<?>> types = new HashSet<>();
        Deque<Object> open = new ArrayDeque<>();
        open.add(roots);
        while (!open.isEmpty()) {
            Object value = open.pop();
            Class<?> type = value.getClass();
            boolean isBare =
                    type.isArray() ? type.componentType().isPrimitive() : Forms.isLeaf(type) && type != Ref.class;
            if (isBare || !seen.add(value)) {
                continue;
            }
            types.add(type);
            partsOf(value, values, codecs, opensRefs).filter(Objects::nonNull).forEach(open::push);
        }
        return byName(values, types);
    }

    private static Stream<@Nullable Object> partsOf(Object value, Values values, Codecs codecs, boolean opensRefs) {
        if (value instanceof Ref<?> ref) {
            return opensRefs ? Stream.<@Nullable Object>of(ref.get()) : Stream.empty();
        }
        Form form = values.forms.bind(value.getClass()).form();
        Codec<Object, @Nullable Object> codec = form instanceof SimpleForm ? codecs.codecOf(value.getClass()) : null;
        if (codec != null) {
            return Stream.<@Nullable Object>of(codec.encode(value));
        }
        Stream<@Nullable Object> parts = Arrays.stream(form.parts(value));
        return form.traitOf(value) instanceof Comparator<?> order && !Member.isJdk(order.getClass())
                ? Stream.concat(parts, Stream.of(order))
                : parts;
    }

    /** Those of all the program's classes that this process has encoded or decoded. */
    public static SortedMap<String, String> met(Values values) {
        return byName(values, values.forms.bound());
    }

    public static String of(Values values, String className) {
        return of(values, values.forms.load(className));
    }

    private static SortedMap<String, String> byName(Values values, Set<Class<?>> types) {
        SortedMap<String, String> layouts = new TreeMap<>();
        for (Class<?> type : types) {
            // An enum's constants are checked by name as they are read.
            if (!type.isHidden() && !type.isArray() && !Member.isJdk(type) && !Enum.class.isAssignableFrom(type)) {
                layouts.put(type.getName(), of(values, type));
            }
        }
        return layouts;
    }

    /** A form's shape leaves out type arguments, which decide how the elements of a field are read. */
    private static String of(Values values, Class<?> type) {
        return values.forms.bind(type).form().shape() + " "
                + Stream.<Class<?>>iterate(type, owner -> !Member.isJdk(owner), Class::getSuperclass)
                        .flatMap(owner -> Arrays.stream(owner.getDeclaredFields()))
                        .filter(field -> !Modifier.isStatic(field.getModifiers()))
                        .map(field -> field.getGenericType().getTypeName() + " " + field.getName())
                        .sorted()
                        .collect(Collectors.joining(", "));
    }
}
