package dev.knotwork.values.form;

import dev.knotwork.Ref;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.form.Holdings.Place;
import dev.knotwork.values.program.ProgramClasses.StaticField;
import dev.knotwork.values.program.ProgramStatics;
import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Some static fields, and the objects that they have been found to lead to. A field is read once its class is
 * initialized, since it can hold nothing before.
 */
final class StaticScope {
    private static final Comparator<Place> BEST_FIRST = Comparator.comparing(Place::hidden)
            .thenComparing(Place::ambiguous)
            .thenComparing(place -> place.path() != Holdings.ITSELF)
            .thenComparing(place -> place.holdings().name.owner())
            .thenComparing(place -> place.holdings().name.name());

    /** A static or a lazy field. It gives null while it is empty. */
    private interface Candidate {
        @Nullable
        Holdings search();
    }

    /** Never changed once it is shared. Threads that race make equal ones, with no lock, since initializers run meanwhile. */
    private record Found(List<Candidate> waiting, IdentityHashMap<Object, List<Place>> places) {}

    private final ProgramStatics statics;

    /** The classes that it initializes itself, whose fields every JVM therefore finds. */
    private final Set<String> forcedOwners;

    private volatile Found found;

    StaticScope(
            Collection<Field> forced,
            Collection<Field> others,
            Function<Field, @Nullable Holdings> search,
            ProgramStatics statics) {
        this.statics = statics;
        forcedOwners = forced.stream()
                .map(field -> field.getDeclaringClass().getName())
                .collect(Collectors.toSet());
        List<Candidate> waiting = new ArrayList<>();
        Stream.concat(forced.stream(), others.stream()).distinct().forEach(field -> {
            boolean isForced = forced.contains(field);
            waiting.add(
                    () -> isForced || RawObjects.isInitialized(field.getDeclaringClass()) ? search.apply(field) : null);
        });
        found = new Found(waiting, new IdentityHashMap<>(0));
    }

    /** The fields among these that exist, and could hold an object with an identity. */
    static List<Field> resolve(Collection<StaticField> names, Forms forms) {
        return names.stream()
                .distinct()
                .map(name -> resolve(name, forms))
                .filter(Objects::nonNull)
                .filter(field -> !field.getType().isPrimitive()
                        && !field.isSynthetic()
                        && (!Forms.isLeaf(field.getType()) || field.getType() == Ref.class || holdsObjects(field)))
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
        try {
            return owner.getDeclaredField(name);
        } catch (NoSuchFieldException inherited) {
            return Stream.concat(
                            FieldLayout.hierarchy(owner).reversed().stream()
                                    .flatMap(type -> Stream.of(type.getDeclaredFields())),
                            Stream.of(owner.getFields()))
                    .filter(field -> field.getName().equals(name))
                    .findFirst()
                    .orElse(null);
        }
    }

    boolean isComplete() {
        return found.waiting.isEmpty();
    }

    /** An object that stays the same until more is found. */
    Object version() {
        return found;
    }

    /** Whether none of these has found more since it had its version. */
    static boolean areStillAt(Map<StaticScope, Object> versions) {
        for (Map.Entry<StaticScope, Object> each : versions.entrySet()) {
            each.getKey().refresh();
            if (each.getKey().found != each.getValue()) {
                return false;
            }
        }
        return true;
    }

    /** Reads the fields that have got their values since the last time. */
    void refresh() {
        Found before = found;
        if (areAllEmpty(before.waiting)) {
            return;
        }
        IdentityHashMap<Object, List<Place>> places = new IdentityHashMap<>(before.places);
        List<Candidate> waiting = new ArrayList<>();
        Queue<Candidate> open = new ArrayDeque<>(before.waiting);
        while (!open.isEmpty()) {
            Candidate candidate = open.remove();
            Holdings holdings = candidate.search();
            if (holdings == null) {
                waiting.add(candidate);
                continue;
            }
            holdings.lazyFields().forEach(path -> open.add(() -> holdings.behind(path, false)));
            holdings.places.forEach((object, place) -> places.merge(
                    object,
                    List.of(place),
                    (some, more) -> Stream.concat(some.stream(), more.stream())
                            .sorted(BEST_FIRST)
                            .toList()));
        }
        found = new Found(waiting, places);
    }

    private static boolean areAllEmpty(List<Candidate> candidates) {
        for (Candidate candidate : candidates) {
            if (candidate.search() != null) {
                return false;
            }
        }
        return true;
    }

    /** Where the object is, best first, or null. */
    @Nullable
    List<Place> placesOf(Object value) {
        IdentityHashMap<Object, List<Place>> places = found.places;
        List<Place> all = places.isEmpty() ? null : places.get(value);
        return all == null || all.size() == 1 ? all : certain(all);
    }

    /**
     * The places that every JVM which has the object knows, whichever other classes it has initialized. A class that
     * took the object from another may be missing, but the one that it took it from is not.
     */
    private List<Place> certain(List<Place> all) {
        List<Place> places = prefer(all, place -> !place.ambiguous());
        places = prefer(places, place -> !place.hidden());
        if (places.stream().anyMatch(place -> forcedOwners.contains(ownerOf(place)))) {
            return prefer(places, place -> forcedOwners.contains(ownerOf(place)));
        }
        places = prefer(places, place -> place.holdings().isFinal);
        List<String> owners =
                places.stream().map(StaticScope::ownerOf).distinct().toList();
        String maker = owners.stream()
                .filter(owner -> owners.stream().noneMatch(other -> comesAfter(owner, other)))
                .findFirst()
                .orElse(owners.getFirst());
        return prefer(places, place -> ownerOf(place).equals(maker));
    }

    private boolean comesAfter(String owner, String other) {
        return !owner.equals(other) && statics.initializerUses(owner, other) && !statics.initializerUses(other, owner);
    }

    private static String ownerOf(Place place) {
        return place.holdings().name.owner();
    }

    private static List<Place> prefer(List<Place> places, Predicate<Place> isBetter) {
        List<Place> better = places.stream().filter(isBetter).toList();
        return better.isEmpty() ? places : better;
    }
}
