package dev.knotwork.cli.program;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.core.JsonParseException;
import dev.knotwork.Knot;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.Program;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.values.call.Signature;
import java.io.IOException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@code @Knot} function and its arguments, as they were typed in a shell.
 *
 * @param target what runs: the function, or the method that overrides it in the object of the call
 */
record Invocation(Method function, Method target, @Nullable Object[] arguments) {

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
            String place = "Argument " + (json.size() + 1);
            // The JVM puts this in place of each byte that the locale's encoding lacks.
            if (word.contains("\uFFFD")) {
                throw new KnotworkException(place + " is not text in this locale's encoding. Use a UTF-8 locale,"
                        + " JSON's \\u escapes, or @FILE.");
            }
            try {
                json.add(word.startsWith("@") ? Files.readString(Path.of(word.substring(1))) : word);
            } catch (CharacterCodingException e) {
                throw new KnotworkException(place + ", " + word + ", is not in UTF-8.", e);
            }
        }
        return json;
    }

    Routine routineIn(Program program) {
        return program.routine(Routine.nameOf(target));
    }

    private static Invocation read(ValueJson values, Method function, List<String> json) {
        List<Type> types = new ArrayList<>(Signature.argumentTypes(function));
        if (types.size() != json.size()) {
            throw new KnotworkException("takes " + types.size() + " arguments, not " + json.size() + ".");
        }
        @Nullable Object[] arguments = new Object[types.size()];
        Method target = function;
        for (int i = 0; i < arguments.length; i++) {
            arguments[i] = readArgument(values, json.get(i), types.get(i), i + 1);
            if (i == 0 && !Modifier.isStatic(function.getModifiers())) {
                target = override(values, function, arguments[0]);
                types = Signature.argumentTypes(target);
            }
        }
        return new Invocation(function, target, arguments);
    }

    private static @Nullable Object readArgument(ValueJson values, String json, Type type, int number) {
        String why;
        try {
            return values.read(json, type);
        } catch (JsonParseException e) {
            why = e.getOriginalMessage() + ". In a shell, text needs both kinds of quotes: '\"USD\"'";
        } catch (JsonMismatch e) {
            why = e.explain();
        } catch (IOException | StackOverflowError _) {
            why = "it is nested too deeply";
        }
        throw new KnotworkException("cannot take argument " + number + ": " + why + ".");
    }

    private static Method override(ValueJson values, Method function, @Nullable Object receiver) {
        if (receiver == null) {
            throw new KnotworkException("cannot take argument 1: it is the object of the call, and is null.");
        }
        Method target = Overrides.select(function, receiver.getClass(), values.classes);
        if (!target.isAnnotationPresent(Knot.class)) {
            throw new KnotworkException("cannot take argument 1: "
                    + target.getDeclaringClass().getName()
                    + " overrides it with a method that is no @Knot function. Mark that one @Knot too.");
        }
        return target;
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
