package dev.knotwork.cli.program;

import static java.util.stream.Collectors.joining;

import dev.knotwork.code.hooks.Routine;
import dev.knotwork.values.call.Signature;
import java.lang.reflect.Method;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Shows a call's values by their declared types, as {@code call} takes and prints them. */
record CallJson(ValueJson json, LocalCall call) {
    String withArguments() {
        @Nullable Object[] arguments = call.arguments();
        List<Type> types = Signature.argumentTypes(method());
        return IntStream.range(0, arguments.length)
                .mapToObj(i -> json.show(arguments[i], types.get(i)))
                .collect(joining(", ", call.function().label() + " with ", ""));
    }

    String result(@Nullable Object result) {
        return json.show(result, method().getGenericReturnType());
    }

    private Method method() {
        String name = call.function().name();
        Class<?> owner = json.classes.find(name.substring(0, name.indexOf('.')).replace('/', '.'));
        return Arrays.stream(Objects.requireNonNull(owner).getDeclaredMethods())
                .filter(method -> Routine.nameOf(method).equals(name))
                .findAny()
                .orElseThrow();
    }
}
