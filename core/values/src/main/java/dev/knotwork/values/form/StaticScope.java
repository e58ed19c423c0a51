package dev.knotwork.values.form;

import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.form.Holdings.Place;
import dev.knotwork.values.form.ProgramClasses.StaticField;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Some static fields, and the objects that they have been found to lead to. A field is read once its class is
 * initialized, since it can hold nothing before.
 */
final class StaticScope {
    private static final Comparator<Place> BEST_FIRST = Comparator.comparing(Place::ambiguous)
            .thenComparing(place -> place.path() != Holdings.ITSELF)
            .thenComparing(place -> place.holdings().name.owner())
            .thenComparing(place -> place.holdings().name.name());

    /** @param forced whether to initialize its class */
    private record Candidate(Field field, boolean forced) {}

    /** Never changed once it is shared. Threads that race make equal ones, with no lock, since initializers run meanwhile. */
    private record Found(List<Candidate> waiting, IdentityHashMap<Object, List<Place>> places) {}

    private final Function<Field, @Nullable Holdings> search;
    private volatile Found found;

    StaticScope(Collection<Field> forced, Collection<Field> others, Function<Field, @Nullable Holdings> search) {
        this.search = search;
        found = new Found(
                Stream.concat(
                                forced.stream().map(field -> new Candidate(field, true)),
                                others.stream()
                                        .filter(field -> !forced.contains(field))
                                        .map(field -> new Candidate(field, false)))
                        .distinct()
                        .toList(),
                new IdentityHashMap<>(0));
    }

    /** The fields among these that exist, and could hold an object with an identity. */
    static List<Field> resolve(Collection<StaticField> names, Forms forms) {
        return names.stream()
                .distinct()
                .map(name -> resolve(name, forms))
                .filter(Objects::nonNull)
                .filter(field -> !field.getType().isPrimitive()
                        && !field.isSynthetic()
                        && (!Forms.isLeaf(field.getType()) || holdsObjects(field)))
                .toList();
    }

    private static boolean holdsObjects(Field constant) {
        return constant.isEnumConstant()
                && Member.declaredBy(constant.getType()).stream()
                        .anyMatch(field -> !field.getType().isPrimitive() && !Forms.isLeaf(field.getType()));
    }

    static @Nullable Field resolve(StaticField name, Forms forms) {
        try {
            Class<?> owner = forms.load(name.owner());
            Field field = Member.isJdk(owner) ? null : declared(owner, name.name());
            return field != null && Modifier.isStatic(field.getModifiers()) ? field : null;
        } catch (Refusal | LinkageError _) {
            return null; // It is gone, or needs a class that the program lacks, so no code can have read it.
        }
    }

    private static @Nullable Field declared(Class<?> owner, String name) {
        return Stream.concat(
                        Layout.hierarchy(owner).reversed().stream()
                                .flatMap(type -> Stream.of(type.getDeclaredFields())),
                        Stream.of(owner.getFields()))
                .filter(field -> field.getName().equals(name))
                .findFirst()
                .orElse(null);
    }

    boolean isComplete() {
        return found.waiting.isEmpty();
    }

    /** Reads the fields that have got their values since the last time. */
    void refresh() {
        Found before = found;
        List<Holdings> fresh = null;
        List<Candidate> waiting = before.waiting;
        for (Candidate candidate : before.waiting) {
            if (!candidate.forced && !RawObjects.isInitialized(candidate.field.getDeclaringClass())) {
                continue;
            }
            Holdings holdings = search.apply(candidate.field);
            if (holdings != null) {
                waiting = fresh == null ? new ArrayList<>(waiting) : waiting;
                fresh = fresh == null ? new ArrayList<>() : fresh;
                fresh.add(holdings);
                waiting.remove(candidate);
            }
        }
        if (fresh != null) {
            IdentityHashMap<Object, List<Place>> places = new IdentityHashMap<>(before.places);
            fresh.forEach(holdings -> holdings.places.forEach((object, place) -> places.merge(
                    object,
                    List.of(place),
                    (some, more) -> Stream.concat(some.stream(), more.stream())
                            .sorted(BEST_FIRST)
                            .toList())));
            found = new Found(waiting, places);
        }
    }

    /** Where the object is, best first, or null. */
    @Nullable
    List<Place> placesOf(Object value) {
        IdentityHashMap<Object, List<Place>> places = found.places;
        return places.isEmpty() ? null : places.get(value);
    }
}
