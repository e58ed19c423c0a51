package dev.knotwork.driver;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.json.ValueJson;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Method;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Shows a call's values by their declared types, as {@code call} takes and prints them. */
public record CallJson(ValueJson json, LocalCall call) {
    public String withArguments() {
        return call.function().label() + " with " + String.join(", ", arguments());
    }

    List<String> arguments() {
        return arguments(json::show);
    }

    List<String> arguments(BiFunction<@Nullable Object, Type, String> showing) {
        @Nullable Object[] arguments = call.arguments();
        List<Type> types = Signature.argumentTypes(method());
        return IntStream.range(0, arguments.length)
                .mapToObj(i -> showing.apply(arguments[i], types.get(i)))
                .toList();
    }

    public String result(@Nullable Object result) {
        return json.show(result, resultType());
    }

    Type resultType() {
        return method().getGenericReturnType();
    }

    private Method method() {
        return methodOf(call.function(), json.loader);
    }

    static Method methodOf(Routine function, ClassLoader loader) {
        String name = Symbol.parse(function.name()).toString();
        String owner = name.substring(0, name.indexOf('.')).replace('/', '.');
        return Arrays.stream(RawObjects.reflect(() -> Class.forName(owner, false, loader))
                        .getDeclaredMethods())
                .filter(method -> Routine.nameOf(method).equals(name))
                .findAny()
                .orElseThrow();
    }
}
