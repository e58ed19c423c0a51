package dev.knotwork.json;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.core.JsonParseException;
import dev.knotwork.Knot;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.load.Program;
import dev.knotwork.values.UserText;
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
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@code @Knot} function and its arguments, as they were typed in a shell.
 *
 * @param target what runs: the function, or the method that overrides it in the object of the call
 * @param merged the same call with like objects read as one, if its JSON leaves open whether they are
 */
public record Invocation(
        Method function,
        Method target,
        @Nullable Object[] arguments,
        ArgumentReading reading,
        @Nullable Invocation merged) {

    private static final String MAY_COMPARE = "this function may compare them";

    /** @param name {@code Class.method}, or {@code Class.method(int,String)} to choose among overloads */
    public static Invocation parse(ValueJson values, String name, List<String> json) {
        return parse(values, name, json, null);
    }

    /** @param label the member that marks an object which is passed twice, if the client tells */
    public static Invocation parse(ValueJson values, String name, List<String> json, @Nullable String label) {
        List<Invocation> fitting = new ArrayList<>();
        List<String> mismatches = new ArrayList<>();
        for (Method function : overloads(values, name)) {
            try {
                ArgumentReading reading = new ArgumentReading(values, label, false);
                fitting.add(reading.during(() -> read(values, function, json)));
            } catch (KnotworkException e) {
                mismatches.add(label(function) + " " + e.getMessage());
            }
        }
        if (fitting.size() == 1) {
            return fitting.getFirst().settled(values, json, label);
        }
        if (!fitting.isEmpty()) {
            throw new KnotworkException("The arguments fit several overloads. Name one of them: "
                    + fitting.stream()
                            .map(fit -> name.replaceFirst("[^.(]*(\\(.*)?$", "") + label(fit.function))
                            .collect(joining(" ")));
        }
        throw new KnotworkException(String.join("\n", mismatches));
    }

    /**
     * Decides which objects are one, where the function could see that. One pair can be tried both ways, but not before a
     * first answer, which would stand for good.
     */
    private Invocation settled(ValueJson values, List<String> json, @Nullable String label) {
        List<Twins.Doubt> compared = doubts(values, false);
        boolean isOnce = values.reachesFirstAnswer.test(target);
        int objects =
                compared.stream().mapToInt(doubt -> doubt.objects().size()).sum();
        if (objects > (isOnce ? 0 : 2) && readMerged(values, json, compared) != null) {
            throw compared.getFirst().unclear(MAY_COMPARE);
        }
        if (!isOnce) {
            return new Invocation(function, target, arguments, reading, readMerged(values, json, doubts(values, true)));
        }
        Invocation asEver = new ArgumentReading(values, label, true).during(() -> read(values, function, json));
        if (asEver.reading.rereading != null && values.mayMissRekeyedAnswers.test(target)) {
            String name = target.getDeclaringClass().getName().replace('$', '.') + "." + target.getName();
            throw new KnotworkException(name
                    + " can reach a first answer, and may have one for this call that cannot be"
                    + " found, because an earlier release " + asEver.reading.rereading + ". Otherwise `knotwork drop"
                    + " --allow-new " + name + "` lets these calls run, and keeps every answer that can be found.");
        }
        for (Class<?> type : reading.joined) {
            if (values.mayNotice.test(target, type) && !values.same(arguments, asEver.arguments)) {
                throw new KnotworkException("One " + type.getTypeName()
                        + " occurs twice in the arguments, or is static."
                        + " This function may compare it, and can reach a first answer, which earlier releases saved"
                        + " for copies. Give it an \"" + SharedJson.ID + "\":\"NAME\" of your own to pass it itself, or"
                        + " pass a plain copy in each place to reach such an answer." + SharedJson.howToName(type));
            }
        }
        return asEver;
    }

    /** @param anyPossible whether to add the objects that only a library or a passing write could tell apart */
    private List<Twins.Doubt> doubts(ValueJson values, boolean anyPossible) {
        return reading.twins.doubts(
                _ -> true,
                type -> anyPossible
                        ? !SharedJson.isWrapped(type) || values.mayNotice.test(target, type)
                        : values.mayCompare.test(target, type));
    }

    /** Null if that would be the same call. */
    private @Nullable Invocation readMerged(ValueJson values, List<String> json, List<Twins.Doubt> doubts) {
        if (doubts.isEmpty()) {
            return null;
        }
        Set<Object> likenesses = doubts.stream().map(Twins.Doubt::likeness).collect(toSet());
        try {
            Invocation asOne = ArgumentReading.merging(values, likenesses).during(() -> read(values, function, json));
            return values.same(arguments, asOne.arguments) ? null : asOne;
        } catch (KnotworkException _) {
            throw doubts.getFirst().unclear(MAY_COMPARE); // Not all can be one, as when a set holds two.
        }
    }

    /** Makes the call, and prints its result. If its JSON can mean two calls, both must end alike. */
    public String answer(ValueJson values, JsonWriter.Numbers numbers, Function<Invocation, @Nullable Object> calling) {
        Object result;
        try {
            result = calling.apply(this);
        } catch (KnotworkException e) {
            throw e;
        } catch (Throwable thrown) {
            requireAlike(values, calling, thrown::toString);
            throw thrown;
        }
        requireAlike(values, calling, () -> comparable(values, result));
        return Turns.take(() -> values.write(result, function.getGenericReturnType(), numbers, reading));
    }

    /** The arguments' own objects have no ids in it, since those would only repeat how the arguments were read. */
    private String comparable(ValueJson values, @Nullable Object result) {
        return values.show(result, function.getGenericReturnType(), reading.twins.objects()::contains);
    }

    private void requireAlike(
            ValueJson values, Function<Invocation, @Nullable Object> calling, Supplier<String> ending) {
        if (merged == null) {
            return;
        }
        Supplier<String> other;
        try {
            Invocation asOne = merged;
            Object result = calling.apply(asOne);
            other = () -> asOne.comparable(values, result);
        } catch (KnotworkException e) {
            throw e;
        } catch (Throwable thrown) {
            other = thrown::toString;
        }
        if (!Turns.take(ending).equals(Turns.take(other))) {
            throw doubts(values, true).getFirst().unclear("the answer depends on that");
        }
    }

    /** The functions that a name can mean, of which there is at least one. */
    public static List<Method> overloads(ValueJson values, String name) {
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
        List<Method> named = functions.stream()
                .filter(function -> wanted.equals(function.getName()) || wanted.equals(label(function)))
                .toList();
        if (named.isEmpty()) {
            throw new KnotworkException("There is no @Knot function " + name + ". That class has: "
                    + (functions.isEmpty()
                            ? "none"
                            : functions.stream().map(Invocation::label).collect(joining(" "))));
        }
        return named;
    }

    /** Replaces each {@code @FILE} with the file's text, since the system limits the length of a command. */
    public static List<String> withFiles(List<String> words) throws IOException {
        List<String> json = new ArrayList<>();
        for (String word : words) {
            String place = "Argument " + (json.size() + 1);
            // The JVM puts this in place of each byte that the locale's encoding lacks.
            if (word.contains("\uFFFD")) {
                throw new KnotworkException(place + " is not text in this locale's encoding. Use a UTF-8 locale,"
                        + " JSON's \\u escapes, or @FILE.");
            }
            try {
                json.add(word.startsWith("@") ? UserText.of(Files.readString(Path.of(word.substring(1)))) : word);
            } catch (CharacterCodingException e) {
                throw new KnotworkException(place + ", " + word + ", is not in UTF-8.", e);
            }
        }
        return json;
    }

    public Routine routineIn(Program program) {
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
        return new Invocation(function, target, arguments, ArgumentReading.current(), null);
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
