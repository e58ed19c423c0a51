package dev.knotwork.cli.program;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonProcessingException;
import dev.knotwork.Knot;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.Program;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.values.call.Signature;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@code @Knot} function and its arguments, as they were typed in a shell. */
record Invocation(Method function, @Nullable Object[] arguments) {

    /** @param name {@code Class.method}, or {@code Class.method(int,String)} to choose among overloads */
    static Invocation parse(ValueJson values, String name, List<String> json) {
        String plain = name.replaceFirst("\\(.*", "");
        int dot = plain.lastIndexOf('.');
        if (dot < 1) {
            throw new KnotworkException("'" + name + "' is not a function. Write one such as com.acme.Model.value.");
        }
        List<Method> functions = Arrays.stream(
                        load(values.loader, plain.substring(0, dot)).getDeclaredMethods())
                .filter(method -> method.isAnnotationPresent(Knot.class) && !method.isBridge())
                .sorted(Comparator.comparing(Invocation::label))
                .toList();
        String wanted = name.substring(dot + 1).replace(" ", "");
        List<Invocation> fitting = new ArrayList<>();
        List<String> mismatches = new ArrayList<>();
        for (Method function : functions) {
            if (wanted.equals(function.getName()) || wanted.equals(label(function))) {
                try {
                    fitting.add(read(values, function, json));
                } catch (KnotworkException e) {
                    mismatches.add(label(function) + " " + e.getMessage());
                }
            }
        }
        if (fitting.size() == 1) {
            return fitting.getFirst();
        }
        if (!fitting.isEmpty()) {
            throw new KnotworkException("The arguments fit several overloads. Name one of them: "
                    + fitting.stream()
                            .map(fit -> plain.substring(0, dot + 1) + label(fit.function))
                            .collect(joining(" ")));
        }
        throw new KnotworkException(
                mismatches.isEmpty()
                        ? "There is no @Knot function " + name + ". That class has: "
                                + (functions.isEmpty()
                                        ? "none"
                                        : functions.stream()
                                                .map(Invocation::label)
                                                .collect(joining(" ")))
                        : String.join("\n", mismatches));
    }

    /** Replaces each {@code @FILE} with the file's text, since the system limits the length of a command. */
    static List<String> withFiles(List<String> words) throws IOException {
        List<String> json = new ArrayList<>();
        for (String word : words) {
            json.add(word.startsWith("@") ? Files.readString(Path.of(word.substring(1))) : word);
        }
        return json;
    }

    Routine routineIn(Program program) {
        return program.routine(Routine.nameOf(function));
    }

    private static Invocation read(ValueJson values, Method function, List<String> json) {
        Type[] types = Signature.argumentTypes(function).toArray(Type[]::new);
        if (types.length != json.size()) {
            throw new KnotworkException("takes " + types.length + " arguments, not " + json.size() + ".");
        }
        @Nullable Object[] arguments = new Object[types.length];
        for (int i = 0; i < types.length; i++) {
            try {
                arguments[i] = values.read(json.get(i), types[i]);
            } catch (JsonProcessingException e) {
                String why = e instanceof JsonParseException
                        ? e.getOriginalMessage() + ". In a shell, text needs both kinds of quotes: '\"USD\"'"
                        : e.getOriginalMessage().replaceAll(" \\((but |set |index |note)[^)]*\\)", "");
                throw new KnotworkException("cannot take argument " + (i + 1) + ": " + why + ".");
            }
        }
        return new Invocation(function, arguments);
    }

    /** A nested class may be written with a dot, as in Java. */
    private static Class<?> load(ClassLoader loader, String name) {
        for (String binary = name; ; binary = binary.replaceFirst("\\.([^.]*)$", "\\$$1")) {
            try {
                return Class.forName(binary, false, loader);
            } catch (ClassNotFoundException e) {
                if (!binary.contains(".")) {
                    throw new KnotworkException("The jar has no class " + name + ". Give its package too.", e);
                }
            }
        }
    }

    private static String label(Method function) {
        return Arrays.stream(function.getParameterTypes())
                .map(Class::getSimpleName)
                .collect(joining(",", function.getName() + "(", ")"));
    }
}
