package dev.knotwork.json;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.knotwork.KnotworkException;
import dev.knotwork.json.JsonText.Numeral;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The objects in a call's arguments that can be told from their copies, and that the user has given no id. */
final class Twins {
    /** @param wasInDoubt whether the result that it comes from left open which object it is */
    record Part(int argument, Object json, Object object, boolean wasInDoubt) {}

    /** Like objects, any of which may be one. */
    record Doubt(List<Part> parts) {
        Set<Object> objects() {
            return objectsOf(parts);
        }

        Class<?> type() {
            return parts.getFirst().object.getClass();
        }

        Object likeness() {
            return Twins.likeness(parts.getFirst().json, parts.getFirst().object);
        }

        KnotworkException unclear(String why) {
            return new KnotworkException("It is not clear whether argument " + (parts.getLast().argument + 1)
                    + " has the very " + type().getTypeName() + " that is in argument "
                    + (parts.getFirst().argument + 1)
                    + ", or only one like it, and " + why + ". Give like ones the same \"" + SharedJson.ID
                    + "\":\"NAME\" if they are one, or different names if they are not."
                    + SharedJson.howToName(type()));
        }
    }

    private final List<Part> parts = new ArrayList<>();
    private int argument;

    /** Ends the argument whose parts have been told. */
    void endArgument() {
        argument++;
    }

    void part(Object json, Object value, boolean wasInDoubt) {
        parts.add(new Part(argument, json, value, wasInDoubt));
    }

    Set<Object> objects() {
        return objectsOf(parts);
    }

    private static Set<Object> objectsOf(List<Part> parts) {
        Set<Object> objects = Collections.newSetFromMap(new IdentityHashMap<>());
        parts.forEach(part -> objects.add(part.object));
        return objects;
    }

    /** Within one argument, ids say which are one. Between two, nothing does. */
    List<Doubt> doubts(Predicate<Object> among, Predicate<Class<?>> matters) {
        return unsettled(parts.stream().filter(part -> among.test(part.object)), part -> part.object.getClass())
                .filter(ofClass -> matters.test(ofClass.getFirst().object.getClass()))
                .flatMap(ofClass -> unsettled(ofClass.stream(), part -> likeness(part.json, part.object)))
                .map(Doubt::new)
                .toList();
    }

    private static Stream<List<Part>> unsettled(Stream<Part> parts, Function<Part, Object> by) {
        return parts.collect(groupingBy(by, LinkedHashMap::new, toList())).values().stream()
                .filter(all -> all.getFirst().argument != all.getLast().argument
                        || all.stream().anyMatch(Part::wasInDoubt))
                .filter(all -> objectsOf(all).size() > 1);
    }

    /** It is equal for any two that may be one object, even if a tool has printed the numbers of one anew. */
    static Object likeness(Object json, Object object) {
        return List.of(object.getClass(), contentOf(json));
    }

    private static Object contentOf(@Nullable Object json) {
        return switch (json) {
            case Map<?, ?> members -> {
                Map<Object, Object> content = new HashMap<>();
                members.forEach((name, part) -> content.put(name, contentOf(part)));
                content.keySet().removeAll(List.of(SharedJson.ID, SharedJson.LIKE, ClassJson.TYPE));
                yield content;
            }
            case List<?> list -> list.stream().map(Twins::contentOf).toList();
            case Numeral number -> Double.valueOf(number.text());
            case null, default -> String.valueOf(json);
        };
    }
}
