package dev.knotwork.cli.program;

import static java.util.stream.Collectors.groupingBy;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.program.JsonText.Numeral;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The objects in a call's arguments that can be told from their copies, and that the user has given no id. */
final class Twins {
    private record Part(int argument, Map<?, ?> json, Object object) {}

    /** An object that is in two arguments. */
    record Shared(int earlier, int later, boolean isWhole, Class<?> type) {
        KnotworkException unclear(String why) {
            return new KnotworkException("It is not clear whether " + (isWhole ? "" : "a part of ") + "argument "
                    + (later + 1) + " is the very " + type.getName() + " that is in argument " + (earlier + 1)
                    + ", or only like it, and " + why + ". Give both the same \"" + SharedJson.ID
                    + "\":\"NAME\" if they are one, or only one of them if they are two.");
        }

        /** As one object it would miss an answer that an earlier release saved, and as two it would not be itself. */
        KnotworkException beforeFirstAnswer() {
            return new KnotworkException("One " + type.getName() + " is in arguments " + (earlier + 1) + " and "
                    + (later + 1) + ". This function may compare it, and can reach a first answer, which earlier"
                    + " releases saved as if there were two objects. Give the object an \"" + SharedJson.ID
                    + "\":\"NAME\" to pass it as one, or pass a deep copy to reach such an answer.");
        }
    }

    private final List<Part> parts = new ArrayList<>();
    private final List<@Nullable Object> arguments = new ArrayList<>();
    private final Set<@Nullable Object> items = Collections.newSetFromMap(new IdentityHashMap<>());

    /** Ends the argument whose parts have been told. */
    void argument(@Nullable Object value) {
        arguments.add(value);
    }

    void part(Map<?, ?> json, Object value) {
        parts.add(new Part(arguments.size(), json, value));
    }

    void item(@Nullable Object value) {
        items.add(value);
    }

    Set<Object> objects() {
        Set<Object> objects = Collections.newSetFromMap(new IdentityHashMap<>());
        parts.forEach(part -> objects.add(part.object));
        return objects;
    }

    boolean isItem(Object object) {
        return items.contains(object);
    }

    @SuppressWarnings("ReferenceEquality")
    boolean isArgument(Object object) {
        return arguments.stream().anyMatch(argument -> argument == object);
    }

    /** Each {@link #likeness} that objects of several arguments have. */
    Set<Object> acrossArguments() {
        Set<Object> found = new HashSet<>();
        for (List<Part> ofClass : parts.stream()
                .collect(groupingBy(part -> part.object.getClass()))
                .values()) {
            if (spanArguments(ofClass)) {
                Map<Object, List<Part>> alike =
                        ofClass.stream().collect(groupingBy(part -> likeness(part.json, part.object)));
                alike.forEach((likeness, all) -> {
                    if (spanArguments(all)) {
                        found.add(likeness);
                    }
                });
            }
        }
        return found;
    }

    private static boolean spanArguments(List<Part> parts) {
        return parts.getFirst().argument != parts.getLast().argument;
    }

    /** It is equal for any two that may be one object, even if a tool has printed the numbers of one anew. */
    static Object likeness(Map<?, ?> json, Object object) {
        return List.of(object.getClass(), contentOf(json));
    }

    private static Object contentOf(@Nullable Object json) {
        return switch (json) {
            case Map<?, ?> members -> {
                Map<Object, Object> content = new HashMap<>();
                members.forEach((name, part) -> content.put(name, contentOf(part)));
                content.keySet().removeAll(List.of(SharedJson.ID, ClassJson.TYPE));
                yield content;
            }
            case List<?> list -> list.stream().map(Twins::contentOf).toList();
            case Numeral number -> Double.valueOf(number.text());
            case null, default -> String.valueOf(json);
        };
    }

    /** The first such object that has been read as one in two arguments. */
    @SuppressWarnings("ReferenceEquality")
    Optional<Shared> shared(Predicate<Object> counts) {
        IdentityHashMap<Object, Part> seen = new IdentityHashMap<>();
        for (Part part : parts) {
            Part first = seen.putIfAbsent(part.object, part);
            if (first != null
                    && first.argument != part.argument
                    && !haveOneId(first, part)
                    && counts.test(part.object)) {
                boolean isWhole = arguments.get(part.argument) == part.object;
                return Optional.of(new Shared(first.argument, part.argument, isWhole, part.object.getClass()));
            }
        }
        return Optional.empty();
    }

    private static boolean haveOneId(Part one, Part other) {
        return one.json.get(SharedJson.ID) instanceof String id && id.equals(other.json.get(SharedJson.ID));
    }
}
